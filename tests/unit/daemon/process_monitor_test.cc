#include "daemon/nodes/process_monitor.h"

#include <fcntl.h>

#include <csignal>

#include "runtime/process/process_handle.h"
#include "unit/daemon/directory_fixture.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 60s;

class ProcessMonitorTest : public DirectoryFixture {
 protected:
  void TearDown() override {
    monitor_.reset();
    if (const auto page = StatusPage::attach(directory_)) kill((*page)->get_process_id(), SIGKILL);
    DirectoryFixture::TearDown();
  }

  ProcessHandle start_controller() {
    ProcessCommand command{
        .executable = STATUS_PUBLISHER_PATH,
        .arguments = {"status_publisher", directory_},
        .environment = {"LABEL=started"},
        .working_directory = "/usr",
        .log_file = FileDescriptor(
            open(get_log_path().c_str(), O_WRONLY | O_APPEND | O_CREAT, S_IRUSR | S_IWUSR))};
    return ProcessHandle::spawn_detached(std::move(command)).value();
  }

  void start_monitor(bool is_supervised = false) {
    monitor_.emplace(directory_, is_supervised, Logger("test"), [this] { ++change_count_; });
  }

  [[nodiscard]] std::string get_log_path() const { return directory_ + "/log"; }

  static bool wait_until(const std::function<bool()>& predicate) {
    const auto deadline = std::chrono::steady_clock::now() + kTimeout;
    while (!predicate()) {
      if (std::chrono::steady_clock::now() > deadline) return false;
      std::this_thread::sleep_for(1ms);
    }
    return true;
  }

  bool wait_for_state(const ProcessHandle& controller, bool is_alive) {
    return wait_until([&] {
      const ControllerObservation observation = monitor_->observe_controller();
      return std::cmp_equal(observation.incarnation, controller.get_process_id()) &&
             observation.is_alive == is_alive;
    });
  }

  std::atomic<int> change_count_ = 0;
  std::optional<ProcessMonitor> monitor_;
};

TEST_F(ProcessMonitorTest, FollowsStartCrashAndRestart) {
  start_monitor();
  EXPECT_EQ(monitor_->observe_controller().incarnation, 0);
  const ProcessHandle controller = start_controller();
  ASSERT_TRUE(wait_for_state(controller, /*is_alive=*/true));
  ASSERT_TRUE(controller.send_signal(SIGKILL));
  ASSERT_TRUE(wait_for_state(controller, /*is_alive=*/false));
  ASSERT_TRUE(wait_for_state(start_controller(), /*is_alive=*/true));
  EXPECT_TRUE(wait_until([this] { return change_count_ == 3; }));
}

TEST_F(ProcessMonitorTest, ResetRestartsFrozenControllerWithSameCommandAndLog) {
  const ProcessHandle controller = start_controller();
  ASSERT_TRUE(wait_until([this] { return StatusPage::attach(directory_).has_value(); }));
  ASSERT_TRUE(controller.send_signal(SIGSTOP));
  start_monitor();
  ASSERT_TRUE(wait_for_state(controller, /*is_alive=*/true));

  const uint64_t old_incarnation = controller.get_process_id();
  monitor_->reset_controller(old_incarnation);
  ASSERT_TRUE(controller.wait_for_exit(kTimeout));
  ASSERT_TRUE(
      wait_until([&] { return monitor_->observe_controller().incarnation != old_incarnation; }));
  EXPECT_EQ(read_file(get_log_path()), "started in /usr\nstarted in /usr\n");
  const pid_t successor_id = StatusPage::attach(directory_).value()->get_process_id();
  EXPECT_EQ(getsid(successor_id), successor_id);
}

TEST_F(ProcessMonitorTest, IgnoresResetOfEarlierIncarnation) {
  start_monitor();
  const ProcessHandle first = start_controller();
  ASSERT_TRUE(wait_for_state(first, /*is_alive=*/true));
  ASSERT_TRUE(first.send_signal(SIGKILL));
  ASSERT_TRUE(wait_for_state(first, /*is_alive=*/false));
  monitor_->reset_controller(first.get_process_id());

  const ProcessHandle second = start_controller();
  ASSERT_TRUE(wait_for_state(second, /*is_alive=*/true));
  EXPECT_FALSE(second.wait_for_exit(200ms));
  EXPECT_EQ(read_file(get_log_path()), "started in /usr\nstarted in /usr\n");
}

}  // namespace
}  // namespace pairstore
