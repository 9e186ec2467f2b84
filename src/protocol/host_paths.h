#pragma once

#include <fmt/ranges.h>

#include <span>

#include "base/error.h"

namespace pairstore {

// The longest time for which a path is probing, if its host is known to check its paths. It
// covers the host's scan, the 180 s that udev allows for the new device's event, and two checks.
inline constexpr std::chrono::seconds kMaxProbeDuration(300);

// Quotes the first names, and counts the others.
inline std::string format_host_names(std::span<const std::string> host_names) {
  constexpr size_t kMaxNameCount = 32;
  const auto listed_names = host_names.first(std::min(host_names.size(), kMaxNameCount));
  const size_t unlisted_count = host_names.size() - listed_names.size();
  return fmt::format("'{}'{}", fmt::join(listed_names, "', '"),
                     unlisted_count == 0 ? "" : fmt::format(" and {} more", unlisted_count));
}

// Returns the retryable refusal of an operation that would leave hosts with only controller_name,
// which they do not reach. is_every_host tells that no other host reaches it either.
inline Error make_missing_path_error(std::span<const std::string> host_names,
                                     std::string_view controller_name, bool is_every_host = false) {
  return {.code = ErrorCode::kUnavailable,
          .message = fmt::format("{} {}: {}; see 'pairstore host paths'",
                                 is_every_host ? "none of the attached hosts reaches"
                                               : "some attached hosts do not reach",
                                 controller_name, format_host_names(host_names))};
}

// The same for hosts that reach controller_name, but may not be able to use that path yet.
inline Error make_probing_path_error(std::span<const std::string> host_names,
                                     std::string_view controller_name) {
  return {.code = ErrorCode::kUnavailable,
          .message = fmt::format("some attached hosts are still probing their path to {}: {}",
                                 controller_name, format_host_names(host_names))};
}

}  // namespace pairstore
