#include "daemon/nodes/process_monitor.h"

#include <csignal>

#include "runtime/process/process_handle.h"

namespace pairstore {
namespace {

// Bounds the delay in noticing a new controller.
constexpr Duration kPollInterval = std::chrono::milliseconds(10);
// The same for a reset request or a stop request. An exit wakes the thread at once.
constexpr Duration kRequestPollInterval = std::chrono::milliseconds(100);
constexpr Duration kStartupTimeout = std::chrono::seconds(10);

// Returns the path at which an upgrade puts the new program. It can rename the running file, so
// call this early, or change a symbolic link, which only the first argument names.
std::string find_program_path(pid_t process_id) {
  const ProcessCommand command = read_process_command(process_id).value_or(ProcessCommand());
  const bool is_absolute = !command.arguments.empty() && command.arguments[0].starts_with('/');
  return is_absolute ? command.arguments[0] : command.executable;
}

}  // namespace

ProcessMonitor::ProcessMonitor(std::string node_directory, bool is_supervised, Logger logger,
                               Callback<> on_change)
    : node_directory_(std::move(node_directory)),
      is_supervised_(is_supervised),
      logger_(std::move(logger)),
      on_change_(std::move(on_change)),
      thread_([this](const std::stop_token& stop_token) { monitor_directory(stop_token); }) {}

ControllerObservation ProcessMonitor::observe_controller() {
  const std::lock_guard lock(mutex_);
  if (!page_) return {};
  return {page_->get_incarnation(), is_alive_, page_->read_progress_counters()};
}

ThreadWaits ProcessMonitor::measure_thread_waits() {
  const std::lock_guard lock(mutex_);
  return page_ ? wait_meter_.measure_waits(page_->get_process_id()) : ThreadWaits();
}

void ProcessMonitor::monitor_directory(const std::stop_token& stop_token) {
  std::string logged_message;
  while (!stop_token.stop_requested()) {
    auto page = StatusPage::attach(node_directory_);
    if (page && !(*page)->wait_for_exit(Duration::zero())) {
      monitor_incarnation(std::move(*page), stop_token);
    } else if (!page && page.error().code != ErrorCode::kNotFound &&
               page.error().message != logged_message) {
      logged_message = page.error().message;
      logger_.log_warning("{}; run the watchdog as the same user as its controller",
                          logged_message);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void ProcessMonitor::monitor_incarnation(const std::shared_ptr<StatusPage>& page,
                                         const std::stop_token& stop_token) {
  publish_state(page, /*is_alive=*/true);
  const std::string program_path = find_program_path(page->get_process_id());
  while (!page->wait_for_exit(kRequestPollInterval)) {
    if (stop_token.stop_requested()) return;
    if (incarnation_to_reset_.exchange(0) != page->get_incarnation()) continue;
    if (const Status restarted = restart_process(page, program_path, stop_token); !restarted) {
      logger_.log_error("reset failed: {}; restart the controller manually",
                        restarted.error().message);
    }
  }
  publish_state(page, /*is_alive=*/false);
}

Status ProcessMonitor::restart_process(const std::shared_ptr<StatusPage>& page,
                                       const std::string& program_path,
                                       const std::stop_token& stop_token) {
  const auto process = ProcessHandle::open(page->get_process_id());
  auto command = read_process_command(page->get_process_id());
  // If the page is still held now, the process ID was the controller's during both calls above.
  if (page->wait_for_exit(Duration::zero())) return {};
  if (!process) return forward_error(process);
  if (!command) return forward_error(command);
  if (Status killed = process->send_signal(SIGKILL); !killed) return killed;
  publish_state(page, /*is_alive=*/false);
  while (!process->wait_for_exit(kPollInterval)) {
    if (stop_token.stop_requested()) return {};
  }

  if (is_supervised_) return {};
  command->executable = program_path;
  const auto successor = ProcessHandle::spawn_detached(std::move(*command));
  if (!successor) return forward_error(successor);
  // Ignores stop_token, so that the successor's pid file exists by the time the watchdog exits.
  for (Duration waited{}; waited < kStartupTimeout && !StatusPage::attach(node_directory_);
       waited += kPollInterval) {
    if (successor->wait_for_exit(kPollInterval)) {
      return make_error(ErrorCode::kUnavailable, "the new process exited during startup");
    }
  }
  return {};
}

void ProcessMonitor::publish_state(const std::shared_ptr<StatusPage>& page, bool is_alive) {
  {
    const std::lock_guard lock(mutex_);
    page_ = page;
    is_alive_ = is_alive;
  }
  on_change_();
}

}  // namespace pairstore
