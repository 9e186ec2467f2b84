// Limits the host records by the capacity of a pool, which stores them in the disk space beyond it.
#pragma once

#include <cstdint>
#include <string>

#include "base/error.h"
#include "config/units.h"
#include "protocol/access.pb.h"

namespace pairstore {

// The limit of the smallest pool.
inline constexpr uint64_t kMinHostRecordsLimit = 2 * kMiB;

// Returns about the stored size, which is 0 for an absent record. Credentials and flags count with
// a fixed size, so that the limit never refuses a revocation.
inline uint64_t estimate_host_record_size(const proto::HostRecord& host) {
  constexpr uint64_t kFixedSize = 48;
  constexpr uint64_t kElementOverhead = 4;
  if (host.version() == 0) return 0;
  uint64_t size = kFixedSize + host.name().size() + host.nqn().size() + host.group_name().size();
  for (const std::string& iqn : host.iqns()) size += kElementOverhead + iqn.size();
  for (const auto& label : host.labels()) size += kElementOverhead + label.ByteSizeLong();
  return size;
}

// For a change after which the sum of estimate_host_record_size() has grown to total_bytes.
inline Status check_host_records_size(const std::string& pool_name, uint64_t capacity_bytes,
                                      uint64_t total_bytes) {
  const uint64_t limit_bytes = kMinHostRecordsLimit + (capacity_bytes / 16);
  if (total_bytes <= limit_bytes) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the records of the hosts would exceed {}, their limit in pool {}; delete "
                    "hosts or their IQNs and labels, or raise the pool's capacity of {}",
                    format_size(limit_bytes), pool_name, format_size(capacity_bytes));
}

}  // namespace pairstore
