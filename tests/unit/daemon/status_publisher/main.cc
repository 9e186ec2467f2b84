// Stands in for a controller: publishes a status page in the directory argv[1] until it is killed.
// Its incarnation is its process ID.
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "daemon/nodes/status_page.h"

int main(int argument_count, char** arguments) {
  constexpr unsigned kMaxLifetimeSeconds = 300;  // Ends the process if its test has crashed.
  const char* label = std::getenv("LABEL");
  PAIRSTORE_CHECK(argument_count == 2 && label != nullptr);
  fmt::print(stderr, "{} in {}\n", label, std::filesystem::current_path().string());
  const auto page = pairstore::StatusPage::publish(arguments[1], getpid(), 2);
  PAIRSTORE_CHECK(page.has_value());
  sleep(kMaxLifetimeSeconds);
}
