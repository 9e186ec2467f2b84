#include "manager/moves/image_plan.h"

#include <ranges>

#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using proto::MoveImage;
using proto::MoveItem;

bool is_volume_image(const MoveImage& image) { return image.item().kind() == MoveItem::VOLUME; }

// The snapshots that can be a base, in the order of their IDs.
class BaseIndex {
 public:
  void add_snapshot(const MoveItem& item) {
    snapshots_[{item.lineage_id(), split_snapshot_name(item.name()).first}].push_back(&item);
    snapshots_[{item.lineage_id(), ""}].push_back(&item);
  }

  // Returns the latest snapshot of the item's volume or else of its lineage, or 0. A larger base
  // would leave data beyond the item's end.
  VolumeId choose_base(const MoveItem& item) {
    for (const std::string& name : {split_snapshot_name(item.name()).first, std::string()}) {
      for (const MoveItem* base : std::views::reverse(snapshots_[{item.lineage_id(), name}])) {
        if (base->size_bytes() <= item.size_bytes()) return base->id();
      }
    }
    return 0;
  }

 private:
  // By lineage and volume name. The empty name has the whole lineage.
  std::map<std::pair<VolumeId, std::string>, std::vector<const MoveItem*>> snapshots_;
};

}  // namespace

ImageMap plan_images(const RoundItems& round, const ImageMap& existing_images) {
  ImageMap images;
  BaseIndex bases;
  for (const MoveItem& item : round.items) {
    if (item.kind() == MoveItem::VOLUME) continue;
    MoveImage image;
    const auto existing = existing_images.find(item.id());
    if (existing != existing_images.end() &&
        (is_image_complete(existing->second) || existing->second.base_item_id() == 0 ||
         images.contains(existing->second.base_item_id()))) {
      image = existing->second;
    } else {
      image.set_base_item_id(bases.choose_base(item));
    }
    *image.mutable_item() = item;
    images[item.id()] = std::move(image);
    bases.add_snapshot(item);
  }
  for (const MoveItem& item : round.items) {
    if (item.kind() != MoveItem::VOLUME) continue;
    MoveImage& image = images[item.id()];
    *image.mutable_item() = item;
    // Unless the round is live, this is its temporary snapshot, which has the highest ID, and the
    // write log has the rest.
    image.set_base_item_id(bases.choose_base(item));
    if (!round.is_live) image.set_copied_offset(item.size_bytes());
  }
  return images;
}

std::vector<VolumeId> select_retained_snapshots(const ImageMap& images, bool includes_pinned) {
  std::set<VolumeId> retained_ids;
  // A snapshot's image that is newer than a temporary one may be of a snapshot that is gone.
  std::set<std::pair<std::string, MoveItem::Kind>> kinds_with_base;
  for (const auto& [item_id, image] : std::views::reverse(images)) {
    const MoveItem::Kind kind = image.item().kind();
    if (kind != MoveItem::TEMPORARY_SNAPSHOT && (kind != MoveItem::SNAPSHOT || !includes_pinned)) {
      continue;
    }
    if (!is_image_complete(image)) {
      retained_ids.insert(item_id);
      if (includes_pinned) retained_ids.insert(image.base_item_id());
    } else if (kinds_with_base.emplace(split_snapshot_name(image.item().name()).first, kind)
                   .second) {
      retained_ids.insert(item_id);
    }
  }
  return {retained_ids.begin(), retained_ids.end()};
}

uint64_t get_reserved_size(const MoveImage& image) {
  proto::PoolMetadata::Volume volume;
  const bool is_reserved = is_volume_image(image) &&
                           volume.ParseFromString(image.item().catalog_entry()) &&
                           volume.limits().is_reserved();
  return is_reserved ? align_up(volume.size_bytes(), kBlockSize) : 0;
}

// Once the temporary snapshot from which a volume's image starts is deleted, the volume can
// overwrite the blocks copied for it.
uint64_t count_promised_bytes(const ImageMap& images,
                              const std::map<VolumeId, uint64_t>& copy_sizes) {
  std::map<VolumeId, size_t> clone_counts;
  for (const MoveImage& image : std::views::values(images)) ++clone_counts[image.base_item_id()];
  uint64_t promised_bytes = 0;
  for (const MoveImage& image : std::views::values(images)) {
    const uint64_t reserved_size = get_reserved_size(image);
    if (reserved_size == 0) continue;
    const bool is_live = !is_image_complete(image);
    const auto copy = copy_sizes.find(is_live ? image.item().id() : image.base_item_id());
    const bool is_reusable =
        copy != copy_sizes.end() && (is_live || clone_counts[copy->first] == 1);
    promised_bytes += reserved_size - (is_reusable ? copy->second : 0);
  }
  return promised_bytes;
}

}  // namespace pairstore
