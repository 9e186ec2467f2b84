#pragma once

#include "config/cluster_config.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// Limits the host records and the fences of a pool by its capacity. A checkpoint may have to write
// all of them, in the disk space beyond that. No revocation is refused, so the fences that
// unmappings leave count against new mappings.
class MetadataLimits {
 public:
  MetadataLimits(const PoolConfig& pool, const PoolState& state) : pool_(pool), state_(state) {}

  // Fails with kLimitExceeded.
  Status check_command(const proto::AccessCommand& command);

 private:
  Status check_fence_count(const proto::AccessCommand& command);

  const PoolConfig& pool_;
  const PoolState& state_;
  // The mappings that are admitted before the fences are counted again.
  uint64_t unchecked_mapping_count_ = 0;
};

}  // namespace pairstore
