#include "manager/moves/image_builder.h"

#include <ranges>

#include "base/test_hooks.h"
#include "manager/moves/concurrency.h"
#include "manager/moves/image_plan.h"
#include "manager/moves/mapped_hosts.h"
#include "protocol/feature_level.h"
#include "protocol/volume_rules.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

using proto::MoveImage;
using proto::MoveItem;

constexpr Duration kReclaimPollInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxWaitWithoutReclaim = std::chrono::seconds(5);
constexpr size_t kMaxCachedBytes = 32 * kMiB;
// The images' copied offsets are stored after a comparison that brings the copy to this size.
constexpr uint64_t kMinStepBytes = 64 * kMiB;
// For the destination's headroom, and for the writes that await its checkpoint at their full size.
constexpr double kStoredSizeMargin = 1.25;

// Waits while the destination frees the deleted images of an earlier round, until it has enough.
Task<Result<uint64_t>> read_free_bytes(MoveContext& context, uint64_t required_bytes,
                                       bool has_earlier_images) {
  uint64_t free_bytes = 0;
  for (TimePoint gain_time = context.clock.get_time();;) {
    const auto listing = co_await context.destination.send_query(make_list_moves_query());
    if (!listing) co_return forward_error(listing);
    if (std::exchange(free_bytes, listing->free_bytes()) < listing->free_bytes()) {
      gain_time = context.clock.get_time();
    }
    if (free_bytes >= required_bytes || !has_earlier_images ||
        context.clock.get_time() - gain_time > kMaxWaitWithoutReclaim) {
      co_return free_bytes;
    }
    const auto checkpointed = co_await context.destination.read_checkpointed_state();
    if (!checkpointed) co_return forward_error(checkpointed);
    co_await sleep_for(context.clock, kReclaimPollInterval);
  }
}

// Returns 0 unless the item is a locked snapshot.
int64_t get_lock_end(const MoveItem& item) {
  proto::PoolMetadata::Volume volume;
  volume.ParseFromString(item.catalog_entry());
  return volume.protection().lock_end().unix_milliseconds();
}

class ImageBuilder {
 public:
  ImageBuilder(MoveContext& context, const ImageMap& existing_images, ImageMap& images)
      : context_(context), existing_images_(existing_images), images_(images) {}

  Task<Status> build_images() {
    Status status = co_await delete_unused_images();
    if (status) status = co_await reserve_required_space();
    if (status) status = co_await update_kept_images();
    if (status) status = co_await copy_snapshots();
    if (!status) co_return status;
    for (MoveImage& image : std::views::values(images_)) {
      if (image.item().kind() == MoveItem::VOLUME) unsaved_images_.push_back(&image);
    }
    co_return co_await save_images();
  }

 private:
  Task<Status> delete_unused_images() {
    std::vector<VolumeId> item_ids;
    for (const VolumeId item_id : std::views::keys(existing_images_)) {
      if (!images_.contains(item_id) || images_.at(item_id).volume_id() == 0) {
        item_ids.push_back(item_id);
      }
    }
    return run_concurrently(item_ids.size(), [this, item_ids](size_t index) {
      return delete_image(context_, item_ids[index]);
    });
  }

  // Sets the total of the progress, and reserves it in the destination, so that neither other moves
  // nor the destination's hosts can take it.
  Task<Status> reserve_required_space() {
    std::vector<const MoveImage*> images;
    for (const MoveImage& image : std::views::values(images_)) images.push_back(&image);
    const Task<Status> measurement = run_concurrently(
        images.size(), [this, &images](size_t index) { return measure_copy(*images[index]); });
    const Status status = co_await measurement;
    if (!status) co_return status;
    uint64_t required_bytes = 0;
    for (const uint64_t size : std::views::values(copy_sizes_)) required_bytes += size;
    context_.progress.set_total_bytes(context_.progress.copied_bytes() + required_bytes);
    required_bytes += count_promised_bytes(images_, copy_sizes_);
    const auto free_bytes =
        co_await read_free_bytes(context_, required_bytes, !existing_images_.empty());
    if (!free_bytes) co_return forward_error(free_bytes);
    if (required_bytes > *free_bytes) {
      const Result<uint64_t> saved_bytes = co_await estimate_saved_bytes();
      if (!saved_bytes) co_return forward_error(saved_bytes);
      required_bytes -= *saved_bytes;
    }
    if (required_bytes > *free_bytes) {
      co_return make_error(ErrorCode::kNoSpace,
                           "pool {} has {} bytes free, and the move needs {} more; free space "
                           "there or choose another destination",
                           context_.move.destination.get_pool().name, *free_bytes,
                           required_bytes - *free_bytes);
    }
    proto::MoveCommand command;
    command.set_reserve_space(required_bytes);
    co_return co_await context_.destination.execute_command(command);
  }

  // Returns how much less than their size the copies will probably take in the destination, if each
  // compresses as its volume does in the source. Writes use up a reservation at their full size, so
  // one that omits this does not last, and must not be what a reserved volume depends on.
  Task<Result<uint64_t>> estimate_saved_bytes() {
    const auto images = std::views::values(images_);
    if (std::ranges::any_of(images, get_reserved_size) ||
        std::ranges::none_of(images, &MoveItem::is_compressed, &MoveImage::item)) {
      co_return 0;
    }
    if (!supports_feature(context_.destination_level, Feature::kCompression)) co_return 0;
    std::map<std::string, uint64_t> sizes_by_volume;
    for (const auto& [item_id, size] : copy_sizes_) {
      const std::string& name = images_.at(item_id).item().name();
      sizes_by_volume[std::string(split_snapshot_name(name).first)] += size;
    }
    double saved_bytes = 0;
    for (const auto& entry : sizes_by_volume) {
      const auto found = co_await context_.source.get_client().query_volumes(entry.first);
      if (!found) co_return forward_error(found);
      if (found->volumes().empty() || found->volumes(0).used_bytes() == 0) continue;
      const proto::VolumeInfo& volume = found->volumes(0);
      const double stored_share = 1 - (static_cast<double>(volume.saved_bytes()) /
                                       static_cast<double>(volume.used_bytes()));
      saved_bytes +=
          static_cast<double>(entry.second) * std::max(0.0, 1 - (kStoredSizeMargin * stored_share));
    }
    co_return static_cast<uint64_t>(saved_bytes);
  }

  Task<Status> measure_copy(const MoveImage& image) {
    for (uint64_t offset = image.copied_offset(); offset < image.item().size_bytes();) {
      auto result = co_await find_changes(context_, image, offset);
      if (!result) co_return forward_error(result);
      copy_sizes_[image.item().id()] += collect_changes(*result).written_ranges.get_total_length();
      const std::pair key(image.item().id(), std::exchange(offset, result->next_position()));
      std::string encoding = result->SerializeAsString();
      if (cached_bytes_ + encoding.size() > kMaxCachedBytes) continue;
      cached_bytes_ += encoding.size();
      comparisons_[key] = std::move(encoding);
    }
    co_return Status();
  }

  // Precedes the new images, one of which may reuse the name of a snapshot that is now temporary.
  Task<Status> update_kept_images() {
    for (auto& [item_id, image] : images_) {
      if (image.volume_id() == 0) continue;
      const MoveImage& existing = existing_images_.at(item_id);
      MoveItem item = image.item();
      if (!supports_feature(context_.destination_level, Feature::kSnapshotGroups))
        remove_snapshot_group(item);
      const bool is_current =
          existing.is_withheld()
              ? can_withhold(image) && get_lock_end(item) == existing.lock_end_unix_milliseconds()
              : existing.item().SerializeAsString() == item.SerializeAsString();
      if (!is_current) unsaved_images_.push_back(&image);
    }
    return save_images();
  }

  // Creating an image after a write starts a generation in the destination. So consecutive images
  // whose bases are complete, such as those of one hour's snapshots, are created and copied
  // together.
  Task<Status> copy_snapshots() {
    std::vector<MoveImage*> batch;
    for (MoveImage& image : std::views::values(images_)) {
      if (image.item().kind() == MoveItem::VOLUME || is_image_complete(image)) continue;
      if (image.base_item_id() != 0 && !is_image_complete(images_.at(image.base_item_id()))) {
        const Status status = co_await copy_batch(std::exchange(batch, {}));
        if (!status) co_return status;
      }
      batch.push_back(&image);
    }
    co_return co_await copy_batch(batch);
  }

  Task<Status> copy_batch(std::vector<MoveImage*> batch) {
    std::ranges::copy_if(batch, std::back_inserter(unsaved_images_),
                         [](const MoveImage* image) { return image->volume_id() == 0; });
    for (std::span rest(batch); !rest.empty();) {
      Status status = co_await save_images();
      if (status) status = co_await copy_step(rest);
      if (!status) co_return status;
    }
    co_return Status();
  }

  // Advances the first images, and removes those that it completes.
  Task<Status> copy_step(std::span<MoveImage*>& images) {
    Status status;
    for (uint64_t step_bytes = 0; !images.empty() && step_bytes < kMinStepBytes;) {
      MoveImage& image = *images.front();
      const auto result = co_await find_remaining_changes(image);
      if (!result) {
        status = forward_error(result);
        break;
      }
      const ChangeSet changes = collect_changes(*result);
      co_await context_.copier.submit_changes(image.item().id(), image.volume_id(), changes);
      record_probe("move.changes_submitted");
      step_bytes += changes.written_ranges.get_total_length();
      image.set_copied_offset(result->next_position());
      if (unsaved_images_.empty() || unsaved_images_.back() != &image) {
        unsaved_images_.push_back(&image);
      }
      if (is_image_complete(image)) images = images.subspan(1);
    }
    const Status copy = co_await context_.copier.wait_for_jobs();
    co_return status ? copy : status;
  }

  Task<Result<proto::MoveQueryResult>> find_remaining_changes(const MoveImage& image) {
    const auto cached = comparisons_.extract({image.item().id(), image.copied_offset()});
    proto::MoveQueryResult result;
    if (cached && result.ParseFromString(cached.mapped())) co_return result;
    co_return co_await find_changes(context_, image, image.copied_offset());
  }

  Task<Status> save_images() { return put_images(context_, std::exchange(unsaved_images_, {})); }

  MoveContext& context_;
  const ImageMap& existing_images_;
  ImageMap& images_;
  std::vector<MoveImage*> unsaved_images_;   // The destination lacks them or their current state.
  std::map<VolumeId, uint64_t> copy_sizes_;  // By item ID.
  // Encoded results of find_changes, by item ID and offset.
  std::map<std::pair<VolumeId, uint64_t>, std::string> comparisons_;
  size_t cached_bytes_ = 0;
};

}  // namespace

Task<Result<ImageMap>> build_images(MoveContext& context) {
  const Result<RoundItems> round = co_await list_items(context);
  if (!round) co_return forward_error(round);
  Status status = co_await check_groups_of_items(context.source.get_client(), context.volume_names,
                                                 round->items);
  if (status) status = co_await synchronize_mapped_hosts(context, round->items);
  if (!status) co_return forward_error(status);
  if (round->is_live) {
    // find_changes must see every write that the log lacks.
    const auto source = co_await context.source.read_checkpointed_state();
    if (!source) co_return forward_error(source);
  }
  const auto existing_images = co_await list_images(context.destination);
  if (!existing_images) co_return existing_images;

  ImageMap images = plan_images(*round, *existing_images);
  ImageBuilder builder(context, *existing_images, images);
  status = co_await builder.build_images();
  if (!status) co_return forward_error(status);
  co_return images;
}

}  // namespace pairstore
