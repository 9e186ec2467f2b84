#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/types.h"
#include "runtime/linux/errno_error.h"

namespace pairstore {

// All that is needed to start a process.
struct ProcessCommand {
  std::string executable;
  std::vector<std::string> arguments;  // Including the program name.
  std::vector<std::string> environment;
  std::filesystem::path working_directory;
  FileDescriptor log_file;  // Standard output and standard error. If invalid, they are inherited.
};

std::vector<std::string> get_environment();

// Reads from /proc how a running process was started. log_file is invalid if its standard error
// cannot be reopened, as for a socket.
Result<ProcessCommand> read_process_command(pid_t process_id);

// Returns the absolute path by which this process was executed. An upgrade can rename the running
// file or change a symbolic link, and puts the new program at this path.
std::string get_executed_path();

// Replaces this process with command, but keeps its directory and log. Returns only on failure.
Status replace_process(ProcessCommand command);

// Refers to one process even after its ID is reused.
class ProcessHandle {
 public:
  static Result<ProcessHandle> open(pid_t process_id);
  // Starts a child process in a new session, with default signal handling.
  static Result<ProcessHandle> spawn_detached(ProcessCommand command);

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }
  [[nodiscard]] Status send_signal(int signal_number) const;
  // Returns false if the process has not exited after timeout.
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;
  // Reaps a child that has exited. Returns true if its exit status was 0.
  [[nodiscard]] bool reap_child() const;

 private:
  ProcessHandle(pid_t process_id, FileDescriptor pidfd)
      : process_id_(process_id), pidfd_(std::move(pidfd)) {}

  pid_t process_id_;
  FileDescriptor pidfd_;
};

}  // namespace pairstore
