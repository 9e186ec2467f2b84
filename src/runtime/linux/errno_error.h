#pragma once

#include "base/error.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

// Appends the description of error_number to "cannot <operation> <path>".
inline std::unexpected<Error> make_errno_error(std::string_view operation, std::string_view path,
                                               int error_number = errno) {
  return make_error(error_number == ENOSPC ? ErrorCode::kNoSpace : ErrorCode::kIoError,
                    "cannot {} {}: {}", operation, path, describe_errno(error_number));
}

}  // namespace pairstore
