#include "telemetry/audit/audit_log.h"

#include <sys/resource.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "unit/runtime/linux/runtime_fixture.h"

namespace pairstore {
namespace {

using AuditLogTest = RuntimeFixture;

TEST_F(AuditLogTest, Keeps20RotatedFilesOf100Mebibytes) {
  const std::string path = get_path("audit.log");
  for (int count = 0; count < 25; ++count) {
    std::ofstream(path).close();
    std::filesystem::resize_file(path, (100 * kMiB) - 100);
    const AuditLog log = AuditLog::open(directory_).value();
    log.append_record({{"action", "first"}});
    ASSERT_GT(std::filesystem::file_size(path), kMiB);
    log.append_record({{"action", "second"}});
    ASSERT_LT(std::filesystem::file_size(path), 100);
  }
  EXPECT_TRUE(std::filesystem::exists(get_path("audit.20.log")));
  EXPECT_FALSE(std::filesystem::exists(get_path("audit.21.log")));
}

TEST_F(AuditLogTest, FailedWritesAreCountedAcrossARestartAndLeaveNoPartialLine) {
  const std::string path = get_path("audit.log");
  {
    const AuditLog log = AuditLog::open(directory_).value();
    log.append_record({{"action", "first"}});
    rlimit original_limit{};
    ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
    const rlimit limit{std::filesystem::file_size(path) + 10, original_limit.rlim_max};
    const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
    for (int count = 0; count < 3; ++count) log.append_record({{"action", "omitted"}});
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
    std::ignore = std::signal(SIGXFSZ, original_handler);
  }
  AuditLog::open(directory_).value().append_record({{"action", "second"}});
  AuditLog::open(directory_).value().append_record({{"action", "third"}});

  std::vector<std::string> records;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    Json record = Json::parse(line);
    record.erase("time");
    records.push_back(format_json(record));
  }
  EXPECT_EQ(records, (std::vector<std::string>{R"({"action":"first"})", R"({"omitted_count":3})",
                                               R"({"action":"second"})", R"({"action":"third"})"}));
}

}  // namespace
}  // namespace pairstore
