// Checks the record files of one finished run, and prints its violations and statistics as JSON.
#include <filesystem>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "record_check/checker/record_checker.h"
#include "record_check/checker/record_statistics.h"

int main(int argument_count, char** arguments) {
  namespace record_check = pairstore::record_check;
  const std::filesystem::path directory = argument_count == 2 ? arguments[1] : "";
  std::ifstream events(directory / "events.txt");
  if (!events) {
    std::cerr << "usage: check_record DIRECTORY, which holds events.txt and *.record\n";
    return 2;
  }
  record_check::Record record;
  record.add_events(events);
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".record") continue;
    std::ifstream input(entry.path());
    record.add_client(input);
  }
  const std::vector<std::string> violations = record_check::find_violations(record);
  std::cout << nlohmann::json{{"violations", violations},
                              {"clients", record_check::summarize_clients(record)}}
            << '\n';
  return violations.empty() ? 0 : 1;
}
