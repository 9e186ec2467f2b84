#include "host/nbd/dirty_bitmap.h"

#include <algorithm>

#include "host/nbd/block_status.h"
#include "protocol/volume_rules.h"

namespace pairstore::nbd {
namespace {

// Spans a move that ends during a comparison, and its return.
constexpr int kMaxComparisonAttemptCount = 3;

std::vector<std::pair<uint64_t, uint64_t>> merge_changed_ranges(
    const proto::MoveQueryResult& result) {
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  for (const proto::VolumeChanges& changes : result.changes()) {
    for (const auto* list : {&changes.zeroed_ranges(), &changes.written_ranges()}) {
      for (int index = 0; index + 1 < list->size(); index += 2) {
        ranges.emplace_back(list->at(index), list->at(index) + list->at(index + 1));
      }
    }
  }
  std::ranges::sort(ranges);
  std::vector<std::pair<uint64_t, uint64_t>> merged;
  for (const auto& [begin, end] : ranges) {
    if (merged.empty() || merged.back().second < begin) merged.emplace_back(begin, end);
    merged.back().second = std::max(merged.back().second, end);
  }
  return merged;
}

}  // namespace

std::string get_dirty_bitmap_context(const NbdExport& volume) {
  return std::string(kDirtyBitmapNamespace) +
         split_snapshot_name(volume.comparison.value_or(proto::SnapshotComparison()).base_name())
             .second;
}

Task<Result<Bytes>> DirtyBitmap::describe_range(RequestHeader request) {
  uint64_t offset = request.offset.get();
  if (offset < begin_offset_ || offset >= end_offset_) {
    const Status status = co_await compare_snapshots(offset);
    if (!status) co_return forward_error(status);
  }
  const uint64_t end_offset = std::min(end_offset_, offset + request.length.get());
  const size_t max_size = (request.flags.get() & kCommandRequestOne) != 0
                              ? sizeof(BlockDescriptor)
                              : get_max_block_status_size(request);
  auto range =
      std::ranges::upper_bound(dirty_ranges_, offset, {}, &std::pair<uint64_t, uint64_t>::second);
  Bytes descriptors;
  while (offset < end_offset && descriptors.size() < max_size) {
    const bool is_dirty = range != dirty_ranges_.end() && range->first <= offset;
    uint64_t next_offset = end_offset;
    if (range != dirty_ranges_.end()) {
      next_offset = std::min(end_offset, is_dirty ? (range++)->second : range->first);
    }
    const BlockDescriptor descriptor{.length = next_offset - offset,
                                     .state = is_dirty ? kStateDirty : 0};
    append_bytes(descriptors, view_struct_bytes(descriptor));
    offset = next_offset;
  }
  co_return descriptors;
}

Task<Status> DirtyBitmap::compare_snapshots(uint64_t offset) {
  proto::MoveQuery query;
  *query.mutable_compare_snapshots() = volume_.comparison.value_or(proto::SnapshotComparison());
  query.mutable_compare_snapshots()->set_offset(offset);
  for (int attempt = 1;; ++attempt) {
    const auto result = co_await volume_.client->query_move(query);
    if (result && result->next_position() <= offset) {
      co_return make_error(ErrorCode::kProtocolError, "the comparison at offset {} ends at {}",
                           offset, result->next_position());
    }
    if (result) {
      begin_offset_ = offset;
      end_offset_ = result->next_position();
      dirty_ranges_ = merge_changed_ranges(*result);
      co_return Status();
    }
    const bool may_have_moved = has_moved(result) || result.error().code == ErrorCode::kNotFound;
    if (!may_have_moved || attempt == kMaxComparisonAttemptCount) co_return forward_error(result);
    const auto located = co_await query_export(volume_);  // This makes the client follow a move.
    if (!located) co_return forward_error(located);
  }
}

}  // namespace pairstore::nbd
