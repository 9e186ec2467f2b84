#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.h"

namespace pairstore::daemon_internal {

class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_valid()) close(descriptor_);
  }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_valid() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

// Appends the description of errno to "cannot <operation> <path>".
inline std::unexpected<Error> make_errno_error(std::string_view operation, std::string_view path) {
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", operation, path,
                    std::generic_category().message(errno));
}

}  // namespace pairstore::daemon_internal

namespace pairstore {
using daemon_internal::FileDescriptor;
using daemon_internal::make_errno_error;
}  // namespace pairstore
