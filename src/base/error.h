#pragma once

#include <fmt/core.h>

#include <utility>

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

[[noreturn]] void abort_on_broken_invariant(const char* condition, const char* file, int line);

}  // namespace pairstore

// Aborts in every build type. Only for invariants: bad input from a peer is an Error.
#define PAIRSTORE_CHECK(condition)    \
  ((condition) ? static_cast<void>(0) \
               : ::pairstore::abort_on_broken_invariant(#condition, __FILE__, __LINE__))
