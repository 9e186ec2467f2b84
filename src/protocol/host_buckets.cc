#include "protocol/host_buckets.h"

#include <xxhash.h>

namespace pairstore {

uint32_t get_host_bucket(std::string_view host_name) {
  return XXH3_64bits(host_name.data(), host_name.size()) % kHostBucketCount;
}

uint64_t compute_host_digest(const proto::HostRecord& host) {
  if (host.version() == 0) return 0;
  return XXH3_64bits_withSeed(host.name().data(), host.name().size(), host.version());
}

}  // namespace pairstore
