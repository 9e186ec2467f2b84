#include "daemon/nodes/status_page.h"

#include <future>

#include "unit/daemon/directory_fixture.h"

namespace pairstore {
namespace {

using StatusPageTest = DirectoryFixture;

// Uses another thread, because the test's thread holds the page's mutex.
bool has_exited(StatusPage& page) {
  return std::async(std::launch::async, [&page] { return page.wait_for_exit({}); }).get();
}

ErrorCode get_attach_result(const std::string& directory) {
  const auto page = StatusPage::attach(directory);
  return page ? ErrorCode::kOk : page.error().code;
}

TEST_F(StatusPageTest, SharesIdentityAndProgress) {
  const auto published = StatusPage::publish(directory_, 77, 2).value();
  const auto attached = StatusPage::attach(directory_).value();
  published->get_progress_counter(1) = 5;
  EXPECT_EQ(attached->get_incarnation(), 77);
  EXPECT_EQ(attached->get_process_id(), getpid());
  EXPECT_THAT(attached->read_progress_counters(), testing::ElementsAre(0, 5));
}

TEST_F(StatusPageTest, ReportsExitWhileProcessStillRuns) {
  const auto published = StatusPage::publish(directory_, 77, 1).value();
  const auto attached = StatusPage::attach(directory_).value();
  EXPECT_FALSE(has_exited(*attached));
  published->report_exit();
  EXPECT_TRUE(has_exited(*attached));
  EXPECT_EQ(get_attach_result(directory_), ErrorCode::kNotFound);
}

TEST_F(StatusPageTest, CannotBeTruncatedThroughItsLink) {
  const auto published = StatusPage::publish(directory_, 77, 1).value();
  EXPECT_NE(truncate((directory_ + "/status").c_str(), 0), 0);
  EXPECT_EQ(published->get_incarnation(), 77);
}

TEST_F(StatusPageTest, IsNotFoundBeforeFirstStart) {
  EXPECT_EQ(get_attach_result(directory_), ErrorCode::kNotFound);
}

// After a reboot, another controller can have the process ID and descriptor in the old link.
TEST_F(StatusPageTest, IgnoresAndReplacesStaleLinkToAnotherController) {
  const auto other_page = StatusPage::publish(directory_, 77, 1).value();
  const std::string node_directory = directory_ + "/node";
  std::filesystem::create_directory(node_directory);
  std::filesystem::copy_symlink(directory_ + "/status", node_directory + "/status");
  EXPECT_EQ(get_attach_result(node_directory), ErrorCode::kNotFound);

  const auto published = StatusPage::publish(node_directory, 78, 1).value();
  EXPECT_EQ(StatusPage::attach(node_directory).value()->get_incarnation(), 78);
}

}  // namespace
}  // namespace pairstore
