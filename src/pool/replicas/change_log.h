#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/types.h"
#include "protocol/move.pb.h"

namespace pairstore {

// The blocks that hosts have changed between the last recovery points of each replicated volume.
// Reading it takes time in proportion to the change, whereas a comparison of two snapshots scans
// their whole block map. Both controllers derive it from the journal's records, and store nothing.
class ChangeLog {
 public:
  static constexpr size_t kDefaultMaxEntryCount = size_t{8} << 20U;  // Of all volumes. 64 MiB.

  explicit ChangeLog(size_t max_entry_count = kDefaultMaxEntryCount)
      : max_entry_count_(max_entry_count) {}

  // Starts the volume's log if it has none.
  void record_point(VolumeId volume_id, VolumeId snapshot_id);
  void record_change(VolumeId volume_id, uint64_t offset, uint64_t length, bool is_zero) {
    if (!logs_.empty()) append_change(volume_id, offset, length, is_zero);
  }
  // For a volume whose contents are replaced, or that is no longer replicated.
  void remove_volume(VolumeId volume_id);
  [[nodiscard]] std::vector<VolumeId> list_volumes() const;

  // See MoveQuery.read_change_log. The ranges are of whole blocks.
  [[nodiscard]] proto::MoveQueryResult read_changes(
      VolumeId volume_id, const proto::MoveQuery::FindChanges& query) const;

 private:
  struct Entry {
    uint64_t first_block : 43;
    uint64_t block_count : 20;
    bool is_zero : 1;
  };
  struct Mark {
    VolumeId snapshot_id;
    uint64_t position;  // Of the first entry after the snapshot.
  };
  struct VolumeLog {
    std::deque<Mark> marks;  // Oldest first, and not empty. entries starts at the first.
    std::deque<Entry> entries;
  };

  void append_change(VolumeId volume_id, uint64_t offset, uint64_t length, bool is_zero);
  void remove_oldest_mark(VolumeId volume_id);

  size_t max_entry_count_;
  size_t entry_count_ = 0;
  absl::flat_hash_map<VolumeId, VolumeLog> logs_;
};

}  // namespace pairstore
