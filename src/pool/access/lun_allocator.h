#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "pool/state/volume_catalog.h"

namespace pairstore {

// Windows scans only the LUNs below this.
inline constexpr uint16_t kPreferredLunCount = 255;
// The maximum of one host's mappings in the records that a data loss discards. A further mapping
// waits for a checkpoint.
inline constexpr uint16_t kSkippedLunsPerDataLoss = 64;

using LunSet = std::bitset<kMaxVolumeCount>;

// Issues the LUNs of one host. A host that has not rescanned takes a reused LUN for its former
// volume. So the preferred LUNs are issued in rotation, and a retired one is skipped.
class LunAllocator {
 public:
  // Each of the pool's data_loss_count losses can have discarded an allocator of the same host.
  explicit LunAllocator(uint64_t data_loss_count)
      : next_lun_(data_loss_count * kSkippedLunsPerDataLoss % kPreferredLunCount) {}
  explicit LunAllocator(const proto::AccessState::LunCursor& cursor);
  void save(proto::AccessState::LunCursor& cursor) const;

  // Adds a free LUN, if any, to used_luns and returns it. If none is free, reuses_retired_luns
  // takes the oldest retired one, as below feature level 6.
  std::optional<uint16_t> allocate_lun(LunSet& used_luns, bool reuses_retired_luns = true);
  // For a LUN whose device the host may still have.
  void retire_lun(uint16_t lun);
  // The same for a host without a recorded login, as below feature level 4. It spares most
  // read-only LUNs. mapping_count excludes that LUN.
  void record_stale_lun(uint16_t lun, bool is_read_only, size_t mapping_count);
  // Retires the LUNs that the discarded records may have issued. pending_count mappings of the host
  // had no LUN yet.
  void record_data_losses(uint64_t loss_count, LunSet used_luns, size_t pending_count = 0);
  // Call when the host has logged out, which removes its devices.
  void release_retired_luns();

  [[nodiscard]] size_t get_retired_count() const { return retired_luns_.size(); }

 private:
  uint16_t next_lun_;
  std::vector<uint16_t> retired_luns_;  // The oldest is first.
  LunSet retired_set_;
};

}  // namespace pairstore
