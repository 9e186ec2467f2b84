#include "runtime/process/node_directory.h"

#include <thread>

#include "unit/daemon/directory_fixture.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using NodeDirectoryTest = DirectoryFixture;

TEST_F(NodeDirectoryTest, CreatesDirectoryForOwnerOnly) {
  const std::string path = directory_ + "/parent/node";
  ASSERT_TRUE(lock_directory(path));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);
}

TEST_F(NodeDirectoryTest, ReportsFileInPlaceOfDirectory) {
  std::ofstream(directory_ + "/node") << "text";
  const auto lock = lock_directory(directory_ + "/node");
  ASSERT_FALSE(lock);
  EXPECT_THAT(lock.error().message, HasSubstr(directory_ + "/node"));
}

TEST_F(NodeDirectoryTest, RefusesSecondInstance) {
  const auto first_lock = lock_directory(directory_);
  const auto second_lock = lock_directory(directory_, 10ms);
  ASSERT_FALSE(second_lock);
  EXPECT_THAT(second_lock.error().message, HasSubstr(directory_ + " is in use"));
}

TEST_F(NodeDirectoryTest, RefusesJournalSharedThroughSymbolicLink) {
  const auto first_lock = lock_file(directory_ + "/journal");
  std::filesystem::create_symlink(directory_ + "/journal", directory_ + "/link");
  const auto second_lock = lock_file(directory_ + "/link", 10ms);
  ASSERT_FALSE(second_lock);
  EXPECT_EQ(second_lock.error().code, ErrorCode::kUnavailable);
}

TEST_F(NodeDirectoryTest, WaitsForPredecessorToReleaseLock) {
  auto first_lock = lock_directory(directory_);
  const std::jthread predecessor([&first_lock] {
    std::this_thread::sleep_for(20ms);
    first_lock = FileDescriptor();
  });
  EXPECT_TRUE(lock_directory(directory_, 60s));
}

TEST_F(NodeDirectoryTest, ReplacesPidFile) {
  const std::string path = directory_ + "/node.pid";
  std::ofstream(path) << "123456789012\n";
  ASSERT_TRUE(write_pid_file(path));
  EXPECT_EQ(read_file(path), fmt::format("{}\n", getpid()));
}

TEST_F(NodeDirectoryTest, ReportsMissingPidFileDirectory) {
  const Status status = write_pid_file(directory_ + "/missing/node.pid");
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("missing/node.pid: No such file"));
}

TEST_F(NodeDirectoryTest, ReadsFaultMarkers) {
  EXPECT_THAT(read_fault_markers(directory_).value(), testing::FieldsAre(false, 0));
  std::ofstream(directory_ + "/link-cut").close();
  std::ofstream(directory_ + "/write-limit") << "1048576\n";
  EXPECT_THAT(read_fault_markers(directory_).value(), testing::FieldsAre(true, kMiB));
}

TEST_F(NodeDirectoryTest, RejectsMalformedWriteLimit) {
  std::ofstream(directory_ + "/write-limit") << "-5";
  const auto markers = read_fault_markers(directory_);
  ASSERT_FALSE(markers);
  EXPECT_THAT(markers.error().message, HasSubstr("'-5'"));
}

}  // namespace
}  // namespace pairstore
