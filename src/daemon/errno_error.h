#pragma once

#include "base/error.h"
#include "uring/file_descriptor.h"

namespace pairstore {

// Appends the description of errno to "cannot <operation> <path>".
inline std::unexpected<Error> make_errno_error(std::string_view operation, std::string_view path) {
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", operation, path, describe_errno());
}

}  // namespace pairstore
