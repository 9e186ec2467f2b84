#pragma once

#include <fmt/core.h>

#include <utility>

#include "base/check.h"
#include "pairstore/error.h"

namespace pairstore {

template <typename... Args>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                  Args&&... args) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

// Converts a failed Result<T> to the return value of a function with another Result type.
template <typename T>
std::unexpected<Error> forward_error(const Result<T>& result) {
  return std::unexpected(result.error());
}

}  // namespace pairstore
