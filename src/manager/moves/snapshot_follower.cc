#include "manager/moves/snapshot_follower.h"

#include <ranges>

#include "base/test_hooks.h"
#include "manager/moves/allocation.h"
#include "manager/moves/concurrency.h"
#include "manager/moves/image_plan.h"
#include "manager/moves/mapped_hosts.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using proto::MoveImage;
using proto::MoveItem;

// About 100 MiB. Beyond it, a new round compares the snapshots in the block map.
constexpr size_t kMaxRangeCount = size_t{4} << 20U;
// No item has this ID, so any later round deletes the image instead of continuing it.
constexpr VolumeId kScratchItemId = UINT32_MAX;

}  // namespace

SnapshotFollower::SnapshotFollower(MoveContext& context, ImageMap& images)
    : context_(context), images_(images) {
  for (const auto& [item_id, image] : images) {
    if (image.item().kind() != MoveItem::TEMPORARY_SNAPSHOT) {
      item_ids_[image.item().name()] = item_id;
    }
  }
}

Status SnapshotFollower::record_page(const proto::MoveQueryResult& page) {
  for (const proto::VolumeChanges& changes : page.changes()) {
    const auto entry = new_snapshots_.find(changes.volume_id());
    if (entry == new_snapshots_.end() || entry->second.empty()) continue;
    entry->second.back().later_ranges.add_ranges(changes.zeroed_ranges());
    entry->second.back().later_ranges.add_ranges(changes.written_ranges());
  }
  for (const proto::SnapshotChange& change : page.snapshot_changes()) {
    if (change.has_item()) {
      record_item(change.item());
    } else {
      record_deletion(change.deleted_name());
    }
  }
  size_t range_count = 0;
  for (const NewSnapshot& snapshot : std::views::join(std::views::values(new_snapshots_))) {
    range_count += snapshot.later_ranges.get_end_offsets().size();
  }
  if (range_count <= kMaxRangeCount) return {};
  return make_error(ErrorCode::kNotFound, "{} ranges have changed since the new snapshots",
                    range_count);
}

bool SnapshotFollower::has_changes() const {
  return !changed_ids_.empty() || !deleted_ids_.empty() ||
         !std::ranges::all_of(std::views::values(new_snapshots_), &NewSnapshots::empty);
}

Task<Status> SnapshotFollower::apply_changes(const ChangesByVolume& uncopied_changes) {
  std::vector<MoveItem> items;
  for (const NewSnapshot& snapshot : std::views::join(std::views::values(new_snapshots_))) {
    items.push_back(snapshot.item);
  }
  Status status =
      co_await check_groups_of_items(context_.source.get_client(), context_.volume_names, items);
  for (const VolumeId id : changed_ids_) items.push_back(images_.at(id).item());
  if (status) status = co_await synchronize_mapped_hosts(context_, items);
  if (status) status = co_await update_existing_images();
  uint64_t shared_bytes = 0;
  uint64_t unshared_bytes = 0;
  for (const auto& entry : new_snapshots_) {
    if (!status || entry.second.empty()) continue;
    RangeSet ranges;
    if (const auto changes = uncopied_changes.find(entry.first);
        changes != uncopied_changes.end()) {
      ranges.add_set(changes->second.zeroed_ranges);
      ranges.add_set(changes->second.written_ranges);
    }
    const uint64_t uncopied_bytes = ranges.get_total_length();
    ranges.add_set(entry.second.back().later_ranges);
    if (const uint64_t size_bytes = get_reserved_size(images_.at(entry.first)); size_bytes > 0) {
      const Result<uint64_t> count =
          co_await count_unshared_bytes(entry.first, ranges, uncopied_bytes);
      if (!count) co_return forward_error(count);
      const uint64_t own_bytes = std::min(size_bytes, *count);
      unshared_bytes += own_bytes;
      shared_bytes += size_bytes - own_bytes;
    }
    status = co_await copy_snapshots(entry.first, std::move(ranges));
  }
  if (status && shared_bytes > 0)
    status = co_await extend_reservation(shared_bytes, unshared_bytes);
  co_return status;
}

Task<Result<uint64_t>> SnapshotFollower::count_unshared_bytes(VolumeId volume_id,
                                                              const RangeSet& ranges,
                                                              uint64_t uncopied_bytes) {
  const MoveImage& volume = images_.at(volume_id);
  std::vector<VolumeId> destination_ids{volume.volume_id()};
  // The deletion of a temporary snapshot frees its blocks, unless a snapshot can share them.
  const auto base = images_.find(volume.base_item_id());
  const auto may_share_blocks = [&volume](const MoveImage& image) {
    return &image != &volume && (image.base_item_id() == volume.base_item_id() ||
                                 image.base_item_id() == kScratchItemId);
  };
  if (base != images_.end() && base->second.item().kind() == MoveItem::TEMPORARY_SNAPSHOT &&
      base->second.base_item_id() == 0 &&
      std::ranges::none_of(std::views::values(images_), may_share_blocks)) {
    destination_ids.push_back(base->second.volume_id());
  }
  uint64_t unshared_bytes = 0;
  for (const VolumeId id : destination_ids) {
    const Result<ChangeSet> allocation =
        co_await split_by_allocation(context_.clock, context_.destination.get_client(), id, ranges);
    if (!allocation) co_return forward_error(allocation);
    // In the uncopied ranges, the volume's image can still share its base's blocks.
    const uint64_t allocated_bytes = allocation->written_ranges.get_total_length();
    unshared_bytes += allocated_bytes - std::min(allocated_bytes, uncopied_bytes);
  }
  co_return unshared_bytes;
}

Task<Status> SnapshotFollower::extend_reservation(uint64_t shared_bytes, uint64_t unshared_bytes) {
  const auto listing = co_await context_.destination.send_query(make_list_moves_query());
  if (!listing) co_return forward_error(listing);
  uint64_t required_bytes = shared_bytes;
  for (const proto::Import& move : listing->imports()) required_bytes += move.reserved_bytes();
  uint64_t max_required_bytes = 0;
  for (const MoveImage& image : std::views::values(images_))
    max_required_bytes += get_reserved_size(image);
  proto::MoveCommand command;
  command.set_reserve_space(std::min(required_bytes, max_required_bytes - unshared_bytes));
  co_return co_await context_.destination.execute_command(command);
}

SnapshotFollower::NewSnapshots* SnapshotFollower::find_new_snapshots(
    const std::string& snapshot_name) {
  const auto volume = item_ids_.find(split_snapshot_name(snapshot_name).first);
  return volume == item_ids_.end() ? nullptr : &new_snapshots_[volume->second];
}

void SnapshotFollower::record_item(const MoveItem& item) {
  if (const auto image = images_.find(item.id()); image != images_.end()) {
    *image->second.mutable_item() = item;
    changed_ids_.insert(item.id());
  } else if (NewSnapshots* snapshots = find_new_snapshots(item.name())) {
    const auto known = std::ranges::find(*snapshots, item.id(),
                                         [](const NewSnapshot& other) { return other.item.id(); });
    (known == snapshots->end() ? snapshots->emplace_back() : *known).item = item;
  }
}

void SnapshotFollower::record_deletion(const std::string& name) {
  if (const auto entry = item_ids_.extract(name)) {
    images_.erase(entry.mapped());
    changed_ids_.erase(entry.mapped());
    deleted_ids_.push_back(entry.mapped());
  } else if (NewSnapshots* snapshots = find_new_snapshots(name)) {
    const auto snapshot = std::ranges::find(
        *snapshots, name, [](const NewSnapshot& other) { return other.item.name(); });
    if (snapshot != snapshots->end()) remove_snapshot(*snapshots, snapshot);
  }
}

void SnapshotFollower::remove_snapshot(NewSnapshots& snapshots, NewSnapshots::iterator snapshot) {
  if (snapshot != snapshots.begin()) {
    std::prev(snapshot)->later_ranges.add_set(snapshot->later_ranges);
  }
  snapshots.erase(snapshot);
}

Task<Status> SnapshotFollower::update_existing_images() {
  const std::vector<VolumeId> deleted_ids = std::exchange(deleted_ids_, {});
  const Task<Status> deletion = run_concurrently(
      deleted_ids.size(), [&](size_t index) { return delete_image(context_, deleted_ids[index]); });
  const Status status = co_await deletion;
  if (!status) co_return status;
  std::vector<MoveImage*> images;
  for (const VolumeId id : std::exchange(changed_ids_, {})) images.push_back(&images_.at(id));
  co_return co_await put_images(context_, std::move(images));
}

// Takes a clone of the volume's image back to each snapshot in turn, newest first.
Task<Status> SnapshotFollower::copy_snapshots(VolumeId volume_id, RangeSet ranges) {
  NewSnapshots& snapshots = new_snapshots_.at(volume_id);
  MoveImage scratch_image;
  scratch_image.set_base_item_id(volume_id);
  MoveItem& item = *scratch_image.mutable_item();
  item.set_id(kScratchItemId);
  item.set_kind(MoveItem::TEMPORARY_SNAPSHOT);
  item.set_name(images_.at(volume_id).item().name());
  item.set_size_bytes(images_.at(volume_id).item().size_bytes());
  Status status = co_await put_image(context_, scratch_image);

  while (status && !snapshots.empty()) {
    status = co_await copy_snapshot(snapshots.back().item, ranges, scratch_image);
    if (!status) break;
    if (snapshots.size() > 1) ranges = std::prev(snapshots.end(), 2)->later_ranges;
    remove_snapshot(snapshots, std::prev(snapshots.end()));
  }
  // The log has the deletion of a missing snapshot.
  if (!status && status.error().code != ErrorCode::kNotFound) co_return status;
  co_return co_await delete_image(context_, kScratchItemId);
}

Task<Status> SnapshotFollower::copy_snapshot(const MoveItem& item, const RangeSet& ranges,
                                             const MoveImage& scratch_image) {
  const Result<ChangeSet> changes =
      co_await split_by_allocation(context_.clock, context_.source.get_client(), item.id(), ranges);
  if (!changes) co_return forward_error(changes);
  context_.progress.set_total_bytes(context_.progress.total_bytes() +
                                    changes->written_ranges.get_total_length());
  co_await context_.copier.submit_changes(item.id(), scratch_image.volume_id(), *changes);
  record_probe("move.new_snapshot_submitted");
  Status status = co_await context_.copier.wait_for_jobs();
  MoveImage image;
  *image.mutable_item() = item;
  image.set_base_item_id(kScratchItemId);
  image.set_copied_offset(item.size_bytes());
  if (status) status = co_await put_image(context_, image);
  if (!status) co_return status;
  item_ids_[item.name()] = item.id();
  images_[item.id()] = std::move(image);
  co_return status;
}

}  // namespace pairstore
