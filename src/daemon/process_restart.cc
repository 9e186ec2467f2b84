#include "daemon/process_restart.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "config/tls_config.h"
#include "daemon/daemon_options.h"
#include "runtime/tls/certificates.h"

namespace pairstore {
namespace {

constexpr Duration kStopPollInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxCheckOutputSize = 4 * kKiB;

}  // namespace

Status check_server_key(const ClusterConfig& cluster, const std::string& node_name) {
  if (!is_tls_required(cluster)) return {};
  const auto key = load_server_key(get_tls_options(cluster, node_name));
  return key ? Status() : forward_error(key);
}

StartupCheck::StartupCheck(Result<ProcessCommand> command) {
  result_ = command ? start_child(std::move(*command)) : forward_error(command);
}

StartupCheck::~StartupCheck() {
  if (child_) std::ignore = child_->send_signal(SIGKILL);
}

Status StartupCheck::start_child(ProcessCommand command) {
  program_path_ = command.executable;
  output_ = FileDescriptor(memfd_create("startup-check", MFD_CLOEXEC));
  if (!output_.is_open()) return make_errno_error("create the output file of", program_path_);
  command.log_file = FileDescriptor(fcntl(output_.get(), F_DUPFD_CLOEXEC, 0));
  command.arguments.emplace_back(kStartupCheckFlag);
  Result<ProcessHandle> child = ProcessHandle::spawn_detached(std::move(command));
  if (!child) return forward_error(child);
  child_ = std::move(*child);
  return {};
}

std::optional<Status> StartupCheck::wait_for_result(Duration timeout) {
  if (!child_) return result_;
  if (!child_->wait_for_exit(timeout)) return std::nullopt;
  const bool has_passed = child_->reap_child();
  child_.reset();
  if (has_passed) return result_;
  std::string text(kMaxCheckOutputSize, '\0');
  text.resize(std::max<ssize_t>(pread(output_.get(), text.data(), text.size(), 0), 0));
  absl::StripAsciiWhitespace(&text);
  if (text.empty()) text = "it ends without a message, so install it again";
  result_ =
      make_error(ErrorCode::kFailedPrecondition, "{} could not start: {}", program_path_, text);
  return result_;
}

ProcessRestart::ProcessRestart() {
  std::random_device device;
  status_.set_version(std::string(get_program_version()));
  status_.set_start_id(std::uniform_int_distribution<uint64_t>(1, UINT64_MAX)(device));
}

proto::ProcessStatus ProcessRestart::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void ProcessRestart::begin_restart() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_checking_, true)) return;
  checker_ = std::jthread(std::bind_front(&ProcessRestart::check_and_stop, this));
}

void ProcessRestart::check_and_stop(const std::stop_token& stop_token) {
  // A watchdog ignores the signal, which would discard the child's exit status.
  const auto previous_handler = std::signal(SIGCHLD, SIG_DFL);
  StartupCheck check(make_command());
  std::optional<Status> result;
  while (!result && !stop_token.stop_requested()) result = check.wait_for_result(kStopPollInterval);
  std::ignore = std::signal(SIGCHLD, previous_handler);
  if (!result) return;
  if (*result) {
    stop_for_restart();
    return;
  }
  const std::scoped_lock lock(mutex_);
  status_.set_failed_restart_count(status_.failed_restart_count() + 1);
  status_.set_restart_failure(result->error().message);
  is_checking_ = false;
}

Result<ProcessCommand> ProcessRestart::make_command() const {
  Result<ProcessCommand> command = read_process_command(getpid());
  if (command) command->executable = program_path_;
  return command;
}

void ProcessRestart::stop_for_restart() {
  is_requested_ = true;
  kill(getpid(), SIGTERM);
}

Status ProcessRestart::execute_if_requested() const {
  if (!is_requested_) return {};
  Result<ProcessCommand> command = make_command();
  return command ? replace_process(std::move(*command)) : forward_error(command);
}

Status run_restartable(const std::function<Status(ProcessRestart&)>& run_node) {
  ProcessRestart restart;
  const Status status = run_node(restart);
  return status ? restart.execute_if_requested() : status;
}

}  // namespace pairstore
