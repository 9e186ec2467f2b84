#pragma once

#include "manager/moves/images.h"

namespace pairstore {

// Repeats in the destination what a round's write log reports about snapshots. A new snapshot
// differs from its volume's image only in the ranges that were logged after it, so only those are
// copied.
class SnapshotFollower {
 public:
  using ChangesByVolume = std::map<VolumeId, ChangeSet>;

  SnapshotFollower(MoveContext& context, ImageMap& images);

  // Takes each page of the log, in order. Fails with kNotFound if it would use too much memory.
  Status record_page(const proto::MoveQueryResult& page);
  [[nodiscard]] bool has_changes() const;
  // Requires that the log was read after the last change of a volume's image. uncopied_changes are
  // the logged ranges that those images lack. Changes remain if a snapshot is deleted meanwhile.
  Task<Status> apply_changes(const ChangesByVolume& uncopied_changes);

 private:
  struct NewSnapshot {
    proto::MoveItem item;
    RangeSet later_ranges;  // Logged between it and the next element.
  };
  using NewSnapshots = std::vector<NewSnapshot>;  // Of one volume, oldest first.

  // Returns null if the move has only snapshots of that snapshot's volume.
  NewSnapshots* find_new_snapshots(const std::string& snapshot_name);
  void record_item(const proto::MoveItem& item);
  void record_deletion(const std::string& name);
  static void remove_snapshot(NewSnapshots& snapshots, NewSnapshots::iterator snapshot);
  Task<Status> update_existing_images();
  // Counts the allocated bytes that the volume can overwrite after its new snapshots have got their
  // own copy of ranges, of which its image lacks uncopied_bytes. The result is a lower bound.
  Task<Result<uint64_t>> count_unshared_bytes(VolumeId volume_id, const RangeSet& ranges,
                                              uint64_t uncopied_bytes);
  // A reserved volume needs space to overwrite the shared_bytes that its new snapshots now share.
  // It needs none for the unshared_bytes that its image has already allocated.
  Task<Status> extend_reservation(uint64_t shared_bytes, uint64_t unshared_bytes);
  // In ranges, the volume's image may differ from its newest snapshot.
  Task<Status> copy_snapshots(VolumeId volume_id, RangeSet ranges);
  Task<Status> copy_snapshot(const proto::MoveItem& item, const RangeSet& ranges,
                             const proto::MoveImage& scratch_image);

  MoveContext& context_;
  ImageMap& images_;
  std::map<std::string, VolumeId> item_ids_;  // Of the volumes' and snapshots' images, by name.
  std::map<VolumeId, NewSnapshots> new_snapshots_;  // By volume ID.
  std::set<VolumeId> changed_ids_;
  std::vector<VolumeId> deleted_ids_;
};

}  // namespace pairstore
