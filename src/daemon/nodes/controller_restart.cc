#include "daemon/nodes/controller_restart.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

#include "config/config_file.h"
#include "config/tls_config.h"
#include "daemon/daemon_options.h"
#include "journal/journal_region.h"
#include "pool/encryption/pool_key.h"
#include "runtime/condition.h"
#include "runtime/linux/socket_listener.h"
#include "runtime/tls/certificates.h"

namespace pairstore {
namespace {

constexpr Duration kCheckPollInterval = std::chrono::milliseconds(10);
constexpr size_t kMaxCheckOutputSize = 4 * kKiB;

// Runs command with kStartupCheckFlag. The loop keeps running, because it serves a mirror.
Task<Status> run_startup_check(Clock& clock, ProcessCommand command) {
  const std::string program_path = command.executable;
  const FileDescriptor output(memfd_create("startup-check", MFD_CLOEXEC));
  if (!output.is_open()) co_return make_errno_error("create the output file of", program_path);
  command.log_file = FileDescriptor(fcntl(output.get(), F_DUPFD_CLOEXEC, 0));
  command.arguments.emplace_back(kStartupCheckFlag);
  const Result<ProcessHandle> child = ProcessHandle::spawn_detached(std::move(command));
  if (!child) co_return forward_error(child);
  // The task is cancelled if the operator's connection closes.
  absl::Cleanup end_child = [&child] { std::ignore = child->send_signal(SIGKILL); };
  while (!child->wait_for_exit(Duration::zero())) co_await sleep_for(clock, kCheckPollInterval);
  std::move(end_child).Cancel();
  if (child->reap_child()) co_return Status();

  std::string text(kMaxCheckOutputSize, '\0');
  text.resize(std::max<ssize_t>(pread(output.get(), text.data(), text.size(), 0), 0));
  absl::StripAsciiWhitespace(&text);
  if (text.empty()) text = "it ends without a message, so install it again";
  co_return make_error(ErrorCode::kFailedPrecondition, "{} could not start: {}", program_path,
                       text);
}

}  // namespace

Status check_controller_startup(const ClusterConfig& cluster, size_t pair_index,
                                size_t controller_index) {
  if (const auto key = load_master_key(cluster); !key) return forward_error(key);
  const PairConfig& pair = cluster.pairs[pair_index];
  const ControllerConfig& controller = pair.controllers[controller_index];
  for (const Address& address : {controller.address, controller.link_address,
                                 controller.nvme_address, controller.iscsi_address}) {
    if (address.port == 0) continue;
    if (Status status = check_local_address(address); !status) return status;
  }
  if (is_tls_required(cluster)) {
    const auto key = load_server_key(get_tls_options(cluster, controller.name));
    if (!key) return forward_error(key);
  }
  for (size_t pool_index = 0; pool_index < pair.pools.size(); ++pool_index) {
    Status status =
        JournalRegion::check_stored_headers({&cluster, pair_index, pool_index}, controller_index);
    if (!status) return status;
  }
  return {};
}

Task<Status> ProcessRestart::request_restart(Clock& clock, const ClusterConfig& cluster,
                                             std::string wrapped_pool_key) {
  Result<ProcessCommand> command = make_command();
  if (!command) co_return forward_error(command);
  const Task<Status> check = run_startup_check(clock, std::move(*command));
  if (Status status = co_await check; !status) co_return status;
  // A later release's cluster file can have keys that this one refuses.
  const ClusterConfig next_cluster = load_cluster_config(cluster.path).value_or(cluster);
  MasterKeys keys{.newest = load_master_key(next_cluster).value_or("")};
  if (const auto loaded = load_master_keys(next_cluster)) keys.add_keys(*loaded);
  if (!wrapped_pool_key.empty() && !keys.unwrap_key(wrapped_pool_key)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} differs from the key that the controller runs with; restore it",
                         next_cluster.key_file);
  }
  is_requested_ = true;
  kill(getpid(), SIGTERM);
  co_return Status();
}

Status ProcessRestart::execute_if_requested() const {
  if (!is_requested_) return {};
  Result<ProcessCommand> command = make_command();
  return command ? replace_process(std::move(*command)) : forward_error(command);
}

Result<ProcessCommand> ProcessRestart::make_command() const {
  Result<ProcessCommand> command = read_process_command(getpid());
  if (command) command->executable = program_path_;
  return command;
}

}  // namespace pairstore
