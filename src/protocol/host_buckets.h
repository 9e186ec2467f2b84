// The host records are divided into buckets by name, so that a manager and a pool find the records
// in which they differ by comparing digests. docs/formats/catalog.md defines both hashes.
#pragma once

#include "protocol/access.pb.h"

namespace pairstore {

inline constexpr uint32_t kHostBucketCount = 256;

uint32_t get_host_bucket(std::string_view host_name);

// The digest of a bucket is the XOR of those of its records. It is 0 for version 0, which is the
// record of an unknown name.
uint64_t compute_host_digest(const proto::HostRecord& host);

}  // namespace pairstore
