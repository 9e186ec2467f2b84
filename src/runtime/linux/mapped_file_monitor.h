#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "base/error.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// Stores into a shared mapping keep succeeding after its file has been lost. This checks the file
// on a thread of its own, because a failing file system can block any system call.
class MappedFileMonitor {
 public:
  // The mapping of file, which was opened from path, ends at end_offset. Without end_offset, the
  // file is not mapped, and only its path is checked.
  MappedFileMonitor(FileDescriptor file, std::string path, std::optional<uint64_t> end_offset);

  // The result of the last check. Thread-safe.
  [[nodiscard]] Status get_status() const;

 private:
  void run_checks(const std::stop_token& stop_token);
  Status check_file();

  FileDescriptor file_;
  std::string path_;
  std::optional<uint64_t> end_offset_;
  Status writeback_status_;  // The kernel reports a failed writeback only once.
  mutable std::mutex mutex_;
  Status status_;
  std::jthread thread_;
};

}  // namespace pairstore
