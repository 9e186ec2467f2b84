#include "manager/moves/live_copy.h"

#include <ranges>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Between two readings of the log, at most this much is copied, and at most a second's worth.
constexpr uint64_t kMaxStepBytes = 32 * kMiB;
constexpr Duration kMaxLogPassDuration = std::chrono::seconds(1);

// find_changes sees only the last checkpoint. A written range is read from the live volume, but a
// stale zeroed range would erase a newer write that an earlier pass has copied from the log.
Task<Result<proto::MoveQueryResult>> find_current_changes(MoveContext& context,
                                                          const proto::MoveImage& image) {
  const auto result = co_await find_changes(context, image, image.copied_offset());
  if (!result || collect_changes(*result).zeroed_ranges.get_total_length() == 0) co_return result;
  const auto source = co_await context.source.read_checkpointed_state();
  if (!source) co_return forward_error(source);
  co_return co_await find_changes(context, image, image.copied_offset());
}

// Steps and passes do not overlap, so the last request for a block carries its latest logged state.
// The zeroed ranges belong to the first step, because a later pass can copy data into them.
Task<Status> copy_in_steps(MoveContext& context, const proto::MoveImage& image, ChangeSet changes,
                           WriteLogCopier& log_copier, uint64_t max_bytes_per_second) {
  const uint64_t step_bytes =
      max_bytes_per_second == 0
          ? kMaxStepBytes
          : std::min(align_up(max_bytes_per_second, kBlockSize), kMaxStepBytes);
  while (true) {
    const ChangeSet step{.zeroed_ranges = std::exchange(changes.zeroed_ranges, {}),
                         .written_ranges = changes.written_ranges.take_prefix(step_bytes)};
    context.copier.limit_rate(max_bytes_per_second);
    co_await context.copier.submit_changes(image.item().id(), image.volume_id(), step);
    record_probe("move.live_changes_submitted");
    Status status = co_await context.copier.wait_for_jobs();
    context.copier.limit_rate(0);
    if (status) status = co_await log_copier.catch_up(kMaxLogPassDuration);
    if (!status || changes.written_ranges.get_total_length() == 0) co_return status;
  }
}

}  // namespace

Task<Status> copy_live_volumes(MoveContext& context, const ImageMap& images,
                               WriteLogCopier& log_copier, uint64_t max_bytes_per_second) {
  // The log's deletions of snapshots change images.
  std::vector<proto::MoveImage> live_images;
  std::ranges::remove_copy_if(std::views::values(images), std::back_inserter(live_images),
                              is_image_complete);
  for (proto::MoveImage& image : live_images) {
    while (!is_image_complete(image)) {
      const auto result = co_await find_current_changes(context, image);
      if (!result) co_return forward_error(result);
      if (result->next_position() > image.item().size_bytes()) {
        co_return make_error(ErrorCode::kNotFound, "volume '{}' has grown beyond {} bytes",
                             image.item().name(), image.item().size_bytes());
      }
      const Task<Status> copy =
          copy_in_steps(context, image, collect_changes(*result), log_copier, max_bytes_per_second);
      const Status status = co_await copy;
      if (!status) co_return status;
      image.set_copied_offset(result->next_position());
    }
    const Status status = co_await put_image(context, image);
    if (!status) co_return status;
  }
  context.progress.set_total_bytes(context.progress.copied_bytes());
  co_return Status();
}

}  // namespace pairstore
