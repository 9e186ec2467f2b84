#pragma once

#include <fmt/ranges.h>

#include <span>

#include "base/error.h"

namespace pairstore {

// Returns the retryable refusal of an operation that would leave hosts with only controller_name,
// which they do not reach. is_every_host tells that no other host reaches it either.
inline Error make_missing_path_error(std::span<const std::string> host_names,
                                     std::string_view controller_name, bool is_every_host = false) {
  constexpr size_t kMaxNameCount = 32;
  const auto listed_names = host_names.first(std::min(host_names.size(), kMaxNameCount));
  const size_t unlisted_count = host_names.size() - listed_names.size();
  const std::string names =
      fmt::format("'{}'{}", fmt::join(listed_names, "', '"),
                  unlisted_count == 0 ? "" : fmt::format(" and {} more", unlisted_count));
  return {.code = ErrorCode::kUnavailable,
          .message = fmt::format("{} {}: {}; see 'pairstore host paths'",
                                 is_every_host ? "none of the attached hosts reaches"
                                               : "some attached hosts do not reach",
                                 controller_name, names)};
}

}  // namespace pairstore
