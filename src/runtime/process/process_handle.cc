#include "runtime/process/process_handle.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/syscall.h>  // glibc wraps the pidfd calls only since 2.36.
#include <sys/wait.h>

#include <bit>
#include <csignal>
#include <filesystem>
#include <fstream>

namespace pairstore {
namespace {

std::vector<std::string> read_null_terminated_strings(const std::filesystem::path& path) {
  std::vector<std::string> strings;
  std::ifstream file(path);
  for (std::string value; std::getline(file, value, '\0');) strings.push_back(value);
  return strings;
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1, nullptr);
  for (size_t index = 0; index < strings.size(); ++index) pointers[index] = strings[index].data();
  return pointers;
}

}  // namespace

std::vector<std::string> get_environment() {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) entries.emplace_back(*entry);
  return entries;
}

Result<ProcessCommand> read_process_command(pid_t process_id) {
  const std::filesystem::path directory = fmt::format("/proc/{}", process_id);
  std::error_code error;
  const std::string executable = std::filesystem::read_symlink(directory / "exe", error);
  ProcessCommand command{
      // The suffix appears once the binary has been replaced, as by an upgrade.
      .executable = std::string(absl::StripSuffix(executable, " (deleted)")),
      .arguments = read_null_terminated_strings(directory / "cmdline"),
      .environment = read_null_terminated_strings(directory / "environ"),
      .working_directory = std::filesystem::read_symlink(directory / "cwd", error),
      .log_file = FileDescriptor(open((directory / "fd/2").c_str(),
                                      O_WRONLY | O_APPEND | O_NOCTTY | O_NONBLOCK | O_CLOEXEC))};
  if (error) {
    return make_error(ErrorCode::kIoError, "cannot read {}: {}", directory.string(),
                      error.message());
  }
  if (!std::filesystem::exists(command.working_directory, error)) command.working_directory = "/";
  return command;
}

std::string get_executed_path() {
  return std::filesystem::absolute(std::bit_cast<const char*>(getauxval(AT_EXECFN)));
}

Status replace_process(ProcessCommand command) {
  execvpe(command.executable.c_str(), make_pointer_array(command.arguments).data(),
          make_pointer_array(command.environment).data());
  return make_errno_error("execute", command.executable);
}

Result<ProcessHandle> ProcessHandle::open(pid_t process_id) {
  FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  if (!pidfd.is_open()) return make_errno_error("open process", std::to_string(process_id));
  return ProcessHandle(process_id, std::move(pidfd));
}

Result<ProcessHandle> ProcessHandle::spawn_detached(ProcessCommand command) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_arguments = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };

  if (command.log_file.is_open()) {
    posix_spawn_file_actions_adddup2(&actions, command.log_file.get(), STDOUT_FILENO);
    posix_spawn_file_actions_adddup2(&actions, command.log_file.get(), STDERR_FILENO);
  }
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, command.working_directory.c_str());

  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t process_id = 0;
  errno = posix_spawnp(&process_id, command.executable.c_str(), &actions, &attributes,
                       make_pointer_array(command.arguments).data(),
                       make_pointer_array(command.environment).data());
  if (errno != 0) return make_errno_error("start", command.executable);
  return open(process_id);
}

Status ProcessHandle::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, pidfd_.get(), signal_number, nullptr, 0) != 0) {
    return make_errno_error("signal process", std::to_string(process_id_));
  }
  return {};
}

bool ProcessHandle::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = pidfd_.get(), .events = POLLIN};
  return poll(&request, 1, static_cast<int>(to_milliseconds(timeout))) > 0;
}

bool ProcessHandle::reap_child() const {
  int wait_status = 0;
  return waitpid(process_id_, &wait_status, 0) == process_id_ && wait_status == 0;
}

}  // namespace pairstore
