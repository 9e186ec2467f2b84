#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <string>
#include <system_error>

namespace pairstore::record_check {

// CLOCK_MONOTONIC, which all processes of a machine share.
inline int64_t get_time_us() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

// Appends each line with one system call, so that it survives a SIGKILL. Thread-safe.
class RecordWriter {
 public:
  explicit RecordWriter(const std::string& path)
      : descriptor_(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644)) {}

  template <typename... Args>
  void append_line(fmt::format_string<Args...> format, Args&&... args) const {
    const std::string line = fmt::format(format, std::forward<Args>(args)...) + '\n';
    if (write(descriptor_, line.data(), line.size()) != std::ssize(line)) {
      throw std::system_error(errno, std::generic_category(), "cannot write the record");
    }
  }

  void append_note(std::string_view text) const { append_line("N {} {}", get_time_us(), text); }
  void append_failure(std::string_view text) const { append_line("X {} {}", get_time_us(), text); }

 private:
  int descriptor_;
};

}  // namespace pairstore::record_check
