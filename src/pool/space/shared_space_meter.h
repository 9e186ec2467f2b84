#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "runtime/condition.h"
#include "store/store.h"

namespace pairstore {

// Measures in the background how much of a volume other volumes read too. Only a copy of the volume
// can increase that, so each result is an upper bound until then.
class SharedSpaceMeter {
 public:
  // on_measurement runs after each pass over the volumes.
  SharedSpaceMeter(Clock& clock, Store& store, Callback<> on_measurement);

  // Forgets the results of all other volumes. Leave a volume out while the journal has a copy of
  // it.
  void set_volumes(absl::btree_set<VolumeId> volume_ids);
  void handle_checkpoint();
  [[nodiscard]] std::optional<uint64_t> find_shared_bytes(VolumeId volume_id) const;

  // For a request that lacks space. Returns true if it should wait for a pass that starts at once.
  bool request_urgent_measurement();

 private:
  [[nodiscard]] bool has_work() const {
    return (is_stale_ || has_new_volume_) && !volume_ids_.empty();
  }
  Task<> run_passes();
  Task<> measure_volume(VolumeId volume_id);

  Clock& clock_;
  Store& store_;
  Callback<> on_measurement_;
  absl::btree_set<VolumeId> volume_ids_;
  absl::flat_hash_map<VolumeId, uint64_t> shared_bytes_;
  std::optional<VolumeId> current_volume_id_;  // Reset if its measurement becomes invalid.
  bool is_stale_ = true;         // A checkpoint has followed the start of the last pass.
  bool has_new_volume_ = false;  // Since the start of the last pass.
  bool is_measuring_ = false;
  std::optional<TimePoint> urgent_request_time_;  // Until a pass that began after it has ended.
  TimePoint next_urgent_time_ = TimePoint::min();
  Condition condition_;
  Task<> task_;
};

}  // namespace pairstore
