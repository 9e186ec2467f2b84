#include "pool/replicas/change_log.h"

#include <algorithm>

#include "protocol/host_protocol.h"

namespace pairstore {
namespace {

// The base of an update is usually the point before its own.
constexpr size_t kMaxMarksPerVolume = 3;
constexpr uint64_t kEntriesPerLogPage = 8192;
static_assert(kMaxZeroSize / kBlockSize < (1U << 19U) &&
              kMaxVolumeSize / kBlockSize < (1ULL << 43U));

}  // namespace

void ChangeLog::record_point(VolumeId volume_id, VolumeId snapshot_id) {
  VolumeLog& log = logs_[volume_id];
  const uint64_t first_position = log.marks.empty() ? 0 : log.marks.front().position;
  log.marks.push_back({snapshot_id, first_position + log.entries.size()});
  if (log.marks.size() > kMaxMarksPerVolume) remove_oldest_mark(volume_id);
}

void ChangeLog::append_change(VolumeId volume_id, uint64_t offset, uint64_t length, bool is_zero) {
  const auto log = logs_.find(volume_id);
  if (log == logs_.end()) return;
  const auto append_blocks = [&](uint64_t first_block, uint64_t end_block, bool are_holes) {
    if (first_block >= end_block) return;
    log->second.entries.push_back({first_block, end_block - first_block, are_holes});
    ++entry_count_;
  };
  const uint64_t first_block = offset / kBlockSize;
  const uint64_t end_block = divide_rounding_up(offset + length, kBlockSize);
  if (is_zero) {  // A block that is zeroed in part keeps data.
    const uint64_t first_hole = divide_rounding_up(offset, kBlockSize);
    const uint64_t end_hole = std::max((offset + length) / kBlockSize, first_hole);
    append_blocks(first_block, first_hole, /*are_holes=*/false);
    append_blocks(first_hole, end_hole, /*are_holes=*/true);
    append_blocks(end_hole, end_block, /*are_holes=*/false);
  } else {
    append_blocks(first_block, end_block, /*are_holes=*/false);
  }
  while (entry_count_ > max_entry_count_) {
    const auto get_size = [](const auto& entry) {
      return std::pair(entry.second.entries.size(), entry.first);
    };
    remove_oldest_mark(std::ranges::max_element(logs_, {}, get_size)->first);
  }
}

void ChangeLog::remove_oldest_mark(VolumeId volume_id) {
  VolumeLog& log = logs_.at(volume_id);
  if (log.marks.size() == 1) {
    remove_volume(volume_id);
    return;
  }
  const uint64_t count = log.marks[1].position - log.marks[0].position;
  log.entries.erase(log.entries.begin(), log.entries.begin() + static_cast<ptrdiff_t>(count));
  entry_count_ -= count;
  log.marks.pop_front();
}

void ChangeLog::remove_volume(VolumeId volume_id) {
  if (const auto log = logs_.extract(volume_id)) entry_count_ -= log.mapped().entries.size();
}

std::vector<VolumeId> ChangeLog::list_volumes() const {
  std::vector<VolumeId> volume_ids;
  volume_ids.reserve(logs_.size());
  for (const auto& [volume_id, log] : logs_) volume_ids.push_back(volume_id);
  return volume_ids;
}

proto::MoveQueryResult ChangeLog::read_changes(VolumeId volume_id,
                                               const proto::MoveQuery::FindChanges& query) const {
  proto::MoveQueryResult result;
  result.set_log_state(proto::MoveQueryResult::INVALIDATED);
  const auto entry = logs_.find(volume_id);
  if (entry == logs_.end()) return result;
  const VolumeLog& log = entry->second;
  const auto base = std::ranges::find(log.marks, query.base_id(), &Mark::snapshot_id);
  const auto item = std::ranges::find(base, log.marks.end(), query.item_id(), &Mark::snapshot_id);
  if (item == log.marks.end() || query.offset() > item->position - base->position) return result;

  result.set_log_state(proto::MoveQueryResult::VALID);
  const uint64_t begin = base->position + query.offset();
  const uint64_t end = std::min(item->position, begin + kEntriesPerLogPage);
  proto::VolumeChanges* changes = result.add_changes();
  for (uint64_t position = begin; position < end; ++position) {
    const Entry change = log.entries[position - log.marks.front().position];
    if (change.is_zero && !changes->written_ranges().empty()) changes = result.add_changes();
    auto& ranges =
        change.is_zero ? *changes->mutable_zeroed_ranges() : *changes->mutable_written_ranges();
    ranges.Add(uint64_t{change.first_block} * kBlockSize);
    ranges.Add(uint64_t{change.block_count} * kBlockSize);
  }
  result.set_next_position(end - base->position);
  result.set_has_more(end < item->position);
  return result;
}

}  // namespace pairstore
