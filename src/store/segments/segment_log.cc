#include "store/segments/segment_log.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace pairstore {

SegmentLog::SegmentLog(SegmentArray& array) : array_(array) {
  array_.set_live_block_counter([this](SegmentId segment_id) -> std::optional<uint32_t> {
    const auto entry = segments_.find(segment_id);
    if (entry == segments_.end() || entry->second.is_held_by_detached_pages()) return std::nullopt;
    return entry->second.live_blocks;
  });
}

void SegmentLog::restore(SegmentTable segments, SegmentId next_segment_id) {
  segments_ = std::move(segments);
  committed_segments_ = segments_;
  next_segment_id_ = next_segment_id;
}

void SegmentLog::begin_transaction(SegmentWidth width) {
  width_ = width;
  for (SegmentId& segment_id : open_segment_ids_) {
    if (segment_id != 0 && needs_relocation(segment_id)) segment_id = 0;
  }
  initially_open_segment_ids_ = open_segment_ids_;
  first_created_id_ = next_segment_id_;
}

std::vector<SegmentId> SegmentLog::commit() {
  committed_segments_ = segments_;
  return std::exchange(removed_segment_ids_, {});
}

void SegmentLog::roll_back() {
  for (SegmentId id = first_created_id_; id < next_segment_id_; ++id) array_.delete_segment(id);
  segments_ = committed_segments_;
  removed_segment_ids_.clear();
  // Another append would move end_offset past blocks that nothing refers to or marks as dead.
  open_segment_ids_ = {};
}

Result<AppendRoom> SegmentLog::prepare_append(LogStream stream) {
  SegmentId& segment_id = open_segment_ids_[std::to_underlying(stream)];
  while (true) {
    if (segment_id == 0) {
      if (array_.get_free_segment_count() == 0) {
        return make_error(ErrorCode::kNoSpace, "all {} segments are in use", segments_.size());
      }
      segment_id = next_segment_id_++;
      if (stream == LogStream::kMetadata) {
        array_.create_metadata_segment(segment_id, width_);
      } else {
        array_.create_segment(segment_id, width_);
      }
      segments_[segment_id].stream = stream;
    }
    const AppendRoom room = array_.prepare_append(segment_id);
    if (room.cell_count > 0) return room;
    finish_stripe(std::exchange(segment_id, 0));
  }
}

Status SegmentLog::append_blocks(LogStream stream, std::span<const BlockAppend> blocks,
                                 std::vector<BlockPointer>& pointers) {
  while (!blocks.empty()) {
    if (const Result<AppendRoom> room = prepare_append(stream); !room) return forward_error(room);
    const SegmentId segment_id = open_segment_ids_[std::to_underlying(stream)];
    const size_t appended_count = array_.append_blocks(segment_id, blocks, pointers);
    segments_.at(segment_id).live_blocks += appended_count;
    appended_block_counts_[std::to_underlying(stream)] += appended_count;
    blocks = blocks.subspan(appended_count);
  }
  return {};
}

void SegmentLog::convert_to_fragments(SegmentId segment_id, uint32_t cell_count,
                                      FragmentUsage fragments) {
  SegmentUsage& usage = segments_.at(segment_id);
  const FragmentUsage previous = usage.fragments.value_or(FragmentUsage());
  fragments.fragment_count += previous.fragment_count;
  fragments.granule_count += previous.granule_count;
  usage.live_blocks += fragments.get_cell_count() - previous.get_cell_count() - cell_count;
  usage.fragments = fragments;
}

bool SegmentLog::free_fragment(SegmentId segment_id, uint32_t granule_count) {
  const auto found = segments_.find(segment_id);
  if (found == segments_.end()) return false;
  FragmentUsage& fragments = found->second.fragments.value();
  PAIRSTORE_CHECK(fragments.granule_count >= granule_count);
  const uint32_t previous_cell_count = fragments.get_cell_count();
  --fragments.fragment_count;
  fragments.granule_count -= granule_count;
  found->second.live_blocks -= previous_cell_count - fragments.get_cell_count();
  return true;
}

void SegmentLog::finish_stripes() {
  for (const SegmentId segment_id : open_segment_ids_) {
    if (segment_id != 0) finish_stripe(segment_id);
  }
}

void SegmentLog::finish_stripe(SegmentId segment_id) {
  array_.finish_stripe(segment_id);
  segments_.at(segment_id).end_offset = array_.get_segment_state(segment_id).written_blocks;
}

bool SegmentLog::free_blocks(SegmentId segment_id, uint32_t block_count) {
  const auto found = segments_.find(segment_id);
  if (found == segments_.end()) return false;
  PAIRSTORE_CHECK(found->second.live_blocks >= block_count);
  found->second.live_blocks -= block_count;
  return true;
}

void SegmentLog::set_collected_offset(SegmentId segment_id, uint32_t offset) {
  segments_.at(segment_id).collected_offset = offset;
}

SegmentTable SegmentLog::remove_empty_segments() {
  SegmentTable removed;
  for (const auto& [segment_id, usage] : segments_) {
    const bool is_empty = usage.live_blocks == 0 ||
                          (usage.holds_data() && usage.collected_offset >= usage.end_offset);
    if (is_empty && !is_open(segment_id)) removed.emplace(segment_id, usage);
  }
  for (const auto& [segment_id, usage] : removed) {
    record_probe("store.segment_removed");
    segments_.erase(segment_id);
    removed_segment_ids_.push_back(segment_id);
  }
  return removed;
}

bool SegmentLog::is_open(SegmentId segment_id) const {
  return std::ranges::count(open_segment_ids_, segment_id) != 0;
}

bool SegmentLog::is_committed(BlockAddress address) const {
  const auto found = committed_segments_.find(get_segment_id(address));
  return found != committed_segments_.end() &&
         get_segment_offset(address) < found->second.end_offset;
}

bool SegmentLog::is_collectable(SegmentId segment_id) const {
  return segment_id < first_created_id_ &&
         std::ranges::count(initially_open_segment_ids_, segment_id) == 0;
}

bool SegmentLog::needs_relocation(SegmentId segment_id) const {
  return array_.get_segment_state(segment_id).needs_relocation ||
         (!segments_.at(segment_id).holds_data() && array_.lacks_metadata_parity(segment_id));
}

uint32_t SegmentLog::get_new_segment_capacity() const {
  return array_.get_new_segment_capacity(width_);
}

uint64_t SegmentLog::get_writable_blocks() const {
  uint64_t block_count = array_.get_free_segment_count() * get_new_segment_capacity();
  for (const SegmentId segment_id : open_segment_ids_) {
    if (segment_id == 0) continue;
    const SegmentState state = array_.get_segment_state(segment_id);
    block_count += state.capacity_blocks - state.written_blocks;
  }
  return block_count;
}

size_t SegmentLog::get_free_segment_count_after_commit() const {
  return array_.get_free_segment_count() + removed_segment_ids_.size();
}

Task<Result<Bytes>> read_block_list(BlockSource& source, std::vector<BlockPointer> pointers) {
  if (pointers.empty()) co_return Bytes();
  Bytes contents(pointers.size() * kBlockSize);
  std::vector<BlockRead> reads;
  reads.reserve(pointers.size());
  for (const BlockPointer& pointer : pointers) {
    reads.push_back({pointer, &contents[reads.size() * kBlockSize]});
  }
  // The callback owns the destination, because this task can be cancelled during the read.
  Completion<Result<Bytes>> completion;
  source.read_blocks(reads, [contents = std::move(contents),
                             callback = completion.make_callback()](const Status& status) mutable {
    callback(status ? Result<Bytes>(std::move(contents)) : forward_error(status));
  });
  co_return co_await completion;
}

}  // namespace pairstore
