#include "cli/dev/node_processes.h"

#include <absl/strings/strip.h>
#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include "cli/deployment/config_generator.h"
#include "config/units.h"
#include "runtime/process/node_directory.h"

namespace pairstore {
namespace {

namespace fs = std::filesystem;

// Covers allocating or syncing a journal on a busy disk.
constexpr Duration kTransitionTimeout = std::chrono::seconds(60);
constexpr std::string_view kPidFileOption = "--pid-file";
constexpr std::string_view kEtcdDirectoryOption = "--data-dir";
constexpr std::string_view kEtcdReadyMessage = "ready to serve client requests";

bool has_running_thread(const ProcessHandle& process) {
  std::error_code error;  // A process that has exited has no threads.
  const fs::path tasks = fmt::format("/proc/{}/task", process.get_process_id());
  return std::ranges::any_of(fs::directory_iterator(tasks, error), [](const auto& task) {
    std::string line;
    std::getline(std::ifstream(task.path() / "stat"), line);
    return line.contains(") R ") || line.contains(") S ") || line.contains(") D ");
  });
}

// A signal to a process that has exited in the meantime is no error.
Status signal_processes(const std::vector<ProcessHandle>& processes, int signal_number) {
  if (signal_number == SIGKILL && processes.size() > 1) {
    // Otherwise one process could react to the death of another.
    if (Status stopped = signal_processes(processes, SIGSTOP); !stopped) return stopped;
  }
  for (const ProcessHandle& process : processes) {
    Status sent = process.send_signal(signal_number);
    if (!sent && !process.wait_for_exit(Duration::zero())) return sent;
  }
  for (const ProcessHandle& process : processes) {
    const auto is_stopped = [&process] { return !has_running_thread(process); };
    if ((signal_number == SIGKILL && !process.wait_for_exit(kTransitionTimeout)) ||
        (signal_number == SIGSTOP && !poll_until(is_stopped, kTransitionTimeout))) {
      return make_error(
          ErrorCode::kTimeout, "process {} has not reacted to signal {} within {}; check its disk",
          process.get_process_id(), signal_number, format_duration(kTransitionTimeout));
    }
  }
  return {};
}

Status terminate_processes(const std::vector<ProcessHandle>& processes) {
  for (const int signal_number : {SIGTERM, SIGCONT}) {
    if (Status sent = signal_processes(processes, signal_number); !sent) return sent;
  }
  const auto has_exited = [](const auto& process) { return process.wait_for_exit({}); };
  poll_until([&] { return std::ranges::all_of(processes, has_exited); }, kTransitionTimeout);
  return signal_processes(processes, SIGKILL);
}

std::string read_log(const fs::path& path, off_t offset) {
  std::ifstream file(path);
  file.seekg(offset);
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string read_last_line(const fs::path& path, off_t offset) {
  std::istringstream file(read_log(path, offset));
  std::string last_line = "it exited without a message";
  for (std::string line; std::getline(file, line);) last_line = line;
  return std::string(absl::StripPrefix(last_line, "pairstore: "));
}

}  // namespace

bool poll_until(const std::function<bool()>& predicate, Duration timeout, Duration interval) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

std::optional<ProcessHandle> NodeProcesses::find_process(const std::string& node_name) const {
  return find_process(node_name, node_name);
}

std::optional<ProcessHandle> NodeProcesses::find_process(const std::string& node_name,
                                                         std::string_view required_argument) const {
  pid_t process_id = 0;
  std::ifstream(get_pid_file(node_name)) >> process_id;
  // Opened before the check, so that the handle cannot refer to a later process with the same ID.
  Result<ProcessHandle> process = ProcessHandle::open(process_id);
  if (!process) return std::nullopt;
  const Result<ProcessCommand> command = read_process_command(process_id);  // Fails for a zombie.
  if (!command || std::ranges::count(command->arguments, required_argument) == 0) {
    return std::nullopt;
  }
  const auto identifies_node = [&](const std::string& option, const std::string& value) {
    std::error_code error;
    const fs::path path = command->working_directory / value;
    return (option == kPidFileOption && fs::equivalent(path, get_pid_file(node_name), error)) ||
           (option == kEtcdDirectoryOption &&
            fs::equivalent(path, cluster_directory_ / node_name, error));
  };
  if (std::ranges::adjacent_find(command->arguments, identifies_node) == command->arguments.end()) {
    return std::nullopt;
  }
  return std::move(*process);
}

Status NodeProcesses::start_nodes(const std::vector<ClusterNode>& nodes) const {
  std::vector<StartedNode> started_nodes;
  Status status;
  for (const std::string_view role :
       {kShelfRole, kControllerRole, kWatchdogRole, kEtcdRole, kManagerRole}) {
    if (status) status = start_role(nodes, role, started_nodes);
  }
  if (status) return {};
  std::vector<ProcessHandle> processes;
  processes.reserve(started_nodes.size());
  for (StartedNode& node : started_nodes) processes.push_back(std::move(node.process));
  std::ignore = terminate_processes(processes);  // The startup error is the more useful one.
  return status;
}

Status NodeProcesses::signal_nodes(const std::vector<ClusterNode>& nodes, int signal_number) const {
  std::vector<ProcessHandle> processes;
  for (const ClusterNode& node : nodes) {
    if (auto process = find_process(node.name)) {
      processes.push_back(std::move(*process));
    } else if (signal_number == SIGSTOP || signal_number == SIGCONT) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{0} is not running; start it with `pairstore dev start {1} {0}`",
                        node.name, cluster_directory_.string());
    }
  }
  return signal_processes(processes, signal_number);
}

Status NodeProcesses::stop_all_nodes() const {
  // Watchdogs stop before the controllers, so that they neither report nor reset them.
  for (const std::string_view role :
       {kManagerRole, kEtcdRole, kWatchdogRole, kControllerRole, kShelfRole}) {
    std::vector<ProcessHandle> processes;
    std::error_code error;  // The directory is missing if no node was ever started.
    for (const auto& entry : fs::directory_iterator(cluster_directory_ / "run", error)) {
      const std::string node_name = entry.path().stem();
      if (role == kControllerRole) wait_for_reset(node_name);
      if (auto process = find_process(node_name, role)) processes.push_back(std::move(*process));
    }
    if (Status stopped = terminate_processes(processes); !stopped) return stopped;
  }
  return {};
}

Result<NodeProcesses::StartedNode> NodeProcesses::spawn_node(const ClusterNode& node) const {
  const fs::path pid_file = get_pid_file(node.name);
  const fs::path log_file = get_log_file(node.name);
  fs::create_directories(pid_file.parent_path());
  fs::create_directories(log_file.parent_path());
  fs::remove(pid_file);
  const std::string executable = fs::read_symlink("/proc/self/exe");
  ProcessCommand command{
      .executable = executable,
      .arguments = {executable, std::string(node.role), node.name, "--config",
                    cluster_directory_ / kClusterFileName},
      .environment = get_environment(),
      .working_directory = cluster_directory_,
      .log_file = FileDescriptor(
          open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR))};
  if (node.role != kEtcdRole) {
    command.arguments.emplace_back(kPidFileOption);
    command.arguments.push_back(pid_file.lexically_relative(cluster_directory_));
  }
  if (node.role == kControllerRole || node.role == kShelfRole) {
    command.arguments.emplace_back("--allow-fault-injection");
  }
  if (!command.log_file.is_open()) return make_errno_error("open", log_file.string());
  const off_t log_offset = lseek(command.log_file.get(), 0, SEEK_END);
  Result<ProcessHandle> process = ProcessHandle::spawn_detached(std::move(command));
  if (!process) return forward_error(process);
  return StartedNode{node.name, std::move(*process), log_offset, node.role};
}

Status NodeProcesses::start_role(const std::vector<ClusterNode>& nodes, std::string_view role,
                                 std::vector<StartedNode>& started_nodes) const {
  const size_t first_index = started_nodes.size();
  for (const ClusterNode& node : nodes) {
    if (node.role != role || find_process(node.name)) continue;
    Result<StartedNode> started = spawn_node(node);
    if (!started) return forward_error(started);
    started_nodes.push_back(std::move(*started));
  }
  for (size_t index = first_index; index < started_nodes.size(); ++index) {
    if (Status started = wait_for_startup(started_nodes[index]); !started) return started;
  }
  return {};
}

Status NodeProcesses::wait_for_startup(const StartedNode& node) const {
  const fs::path log_file = get_log_file(node.name);
  const auto has_outcome = [&] {
    if (node.role == kEtcdRole && read_log(log_file, node.log_offset).contains(kEtcdReadyMessage)) {
      std::ofstream(get_pid_file(node.name)) << node.process.get_process_id() << '\n';
    }
    return find_process(node.name) || node.process.wait_for_exit({});
  };
  if (!poll_until(has_outcome, kTransitionTimeout)) {
    return make_error(ErrorCode::kTimeout, "{} did not start within {}; see {}", node.name,
                      format_duration(kTransitionTimeout), log_file.string());
  }
  if (find_process(node.name)) return {};
  return make_error(ErrorCode::kFailedPrecondition, "{} failed to start: {} (log: {})", node.name,
                    read_last_line(log_file, node.log_offset), log_file.string());
}

// A controller that its watchdog has just restarted locks its directory before it has a pid file.
void NodeProcesses::wait_for_reset(const std::string& node_name) const {
  const fs::path directory = cluster_directory_ / node_name;
  if (!fs::is_directory(directory)) return;
  poll_until([&] { return find_process(node_name) || lock_directory(directory, Duration::zero()); },
             kLockTimeout);
}

fs::path NodeProcesses::get_pid_file(const std::string& node_name) const {
  return cluster_directory_ / "run" / (node_name + ".pid");
}

fs::path NodeProcesses::get_log_file(const std::string& node_name) const {
  return cluster_directory_ / "log" / (node_name + ".log");
}

}  // namespace pairstore
