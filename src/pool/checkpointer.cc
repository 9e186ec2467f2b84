#include "pool/checkpointer.h"

#include <algorithm>

#include "base/sector_checksum.h"
#include "base/test_hooks.h"
#include "pool/journal_reserve.h"
#include "pool/sector_reader.h"

namespace pairstore {
namespace {

constexpr size_t kMaxPendingReadCount = 64;
constexpr size_t kBlocksPerYield = 32;
// The disks first serve the requests that have accumulated during the takeover.
constexpr Duration kMaxStartDelay = std::chrono::milliseconds(30);
// A journal that is inherited half full suggests slow disks, and its space must last that long.
constexpr Duration kSlowCheckpointDuration = std::chrono::seconds(30);
// A burst defers checkpoints only while the journal is well below the fill that delays writes.
constexpr double kMaxDeferringFillPriority = 0.8;
// Outlasts the next two windows, one of which may fall short by chance.
constexpr Duration kBurstDeferral = 3 * BurstDetector::kWindow;
// Small generations share a checkpoint up to this size and share of the ring, so that it takes no
// longer than that of a full generation.
constexpr uint64_t kMaxMergedBytes = 4 * kMiB;
constexpr uint64_t kMinMergedCheckpointsPerRing = 16;

}  // namespace

Checkpointer::Checkpointer(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      assumed_duration_(dependencies_.state.get_ring().is_half_full() ? kSlowCheckpointDuration
                                                                      : Duration::zero()),
      condition_(dependencies_.clock),
      task_(run_checkpoints()) {}

void Checkpointer::request_checkpoint() {
  is_requested_ = true;
  condition_.notify_all();
}

// The journal absorbs a burst, which then has the shelves and their links to itself.
void Checkpointer::record_request(const HostRequest& request) {
  priority_.record_request(request);
  if (request.opcode == HostOpcode::kWrite &&
      bursts_.record_write(request.length, dependencies_.clock.get_wake_time()) &&
      CheckpointPriority::get_fill_priority(dependencies_.state.get_ring()) <
          kMaxDeferringFillPriority) {
    record_probe("checkpoint.deferred");
    dependencies_.store.defer_writes(kBurstDeferral);
  }
}

void Checkpointer::handle_seal() {
  is_requested_ = false;
  condition_.notify_all();
}

void Checkpointer::handle_commit() {
  if (awaited_commit_offset_ &&
      dependencies_.replication.get_committed_position().offset >= *awaited_commit_offset_) {
    awaited_commit_offset_.reset();
    condition_.notify_all();
  }
}

Duration Checkpointer::get_pacing_window() const {
  return add_journal_reserve(
      dependencies_.state.get_ring(),
      std::max(dependencies_.last_duration.value_or(assumed_duration_), get_running_time()));
}

bool Checkpointer::has_sealed_generation() const {
  return dependencies_.state.get_generations().size() > 1;
}

Task<> Checkpointer::run_checkpoints() {
  const double start_delay_share =
      1 - CheckpointPriority::get_fill_priority(dependencies_.state.get_ring());
  co_await sleep_for(dependencies_.clock, kYieldDelay + std::chrono::duration_cast<Duration>(
                                                            kMaxStartDelay * start_delay_share));
  while (true) {
    co_await condition_.wait_until([this] { return has_sealed_generation() || is_requested_; },
                                   dependencies_.interval);
    if (!has_sealed_generation()) {
      if (!is_requested_ && !dependencies_.state.get_generations().back().has_records) continue;
      dependencies_.writer.seal_generation();
    }
    const TimePoint start_time = start_time_.emplace(dependencies_.clock.get_time());
    co_await checkpoint_oldest_generation();
    dependencies_.last_duration = dependencies_.clock.get_time() - start_time;
    start_time_.reset();
    dependencies_.on_checkpoint();
  }
}

Task<> Checkpointer::checkpoint_oldest_generation() {
  PoolState& state = dependencies_.state;
  awaited_commit_offset_ = state.get_generations().front().end.offset;
  handle_commit();
  co_await condition_.wait_until([this] { return !awaited_commit_offset_; });

  record_probe("checkpoint.started");
  CheckpointBatch batch = make_batch(/*merges_generations=*/true);
  Result<std::string> root = co_await write_batch(batch);
  while (!root) {
    // The store retries after any error that a new batch would not correct.
    PAIRSTORE_CHECK(root.error().code == ErrorCode::kStaleRequest);
    record_probe("checkpoint.meets_journal_damage");
    batch = make_batch(/*merges_generations=*/false);
    co_await clear_damaged_blocks(batch);
    root = co_await write_batch(batch);
  }

  const JournalPosition end = state.get_generations()[batch.later_batches.size()].end;
  record_probe("checkpoint.written");
  co_await dependencies_.replication.commit_checkpoint(end, *root);
  record_probe("checkpoint.committed");
  dependencies_.store.confirm_checkpoint();
  PAIRSTORE_CHECK(state.release_checkpoint(end));
}

CheckpointBatch Checkpointer::make_batch(bool merges_generations) {
  const JournalRing& ring = dependencies_.state.get_ring();
  const std::deque<JournalGeneration>& generations = dependencies_.state.get_generations();
  CheckpointBatch batch = generations.front().index.make_batch(ring);
  const uint64_t max_bytes =
      std::min(kMaxMergedBytes, ring.get_capacity() / kMinMergedCheckpointsPerRing);
  const uint64_t max_end_offset =
      std::min(dependencies_.replication.get_committed_position().offset,
               ring.get_tail().offset + max_bytes);
  // Partial writes allocate more in the store than they take in the ring.
  uint64_t allocation_bytes = generations.front().allocation_bytes;
  for (size_t index = 1; merges_generations && index + 1 < generations.size(); ++index) {
    allocation_bytes += generations[index].allocation_bytes;
    if (generations[index].end.offset > max_end_offset || allocation_bytes > max_bytes) break;
    CheckpointBatch later = generations[index].index.make_batch(ring);
    // A partial block can inherit sectors only from a version that the store has committed.
    if (std::ranges::find(later.writes, nullptr, &BlockWrite::data) != later.writes.end()) break;
    record_probe("checkpoint.generation_merged");
    batch.later_batches.push_back(std::move(later));
  }
  batch.metadata_pages = generations[batch.later_batches.size()].metadata.list_parts();
  batch.feature_level = dependencies_.replication.get_pool_feature_level();
  batch.priority = priority_.choose_priority(ring);
  return batch;
}

Task<Result<std::string>> Checkpointer::write_batch(CheckpointBatch& batch) {
  const Bytes assembled_blocks = co_await assemble_partial_blocks(batch);
  deallocate_zero_blocks(batch, assembled_blocks.size() / kBlockSize);
  if (is_mutation_enabled("journal-verification")) {
    for (BlockWrite& write : batch.writes) write.checksum.reset();
  }
  co_return co_await dependencies_.store.write_checkpoint(batch);
}

Task<> Checkpointer::clear_damaged_blocks(CheckpointBatch& batch) {
  size_t checked_count = 0;
  for (BlockWrite& write : batch.writes) {
    if (write.data != nullptr &&
        (!write.checksum || !is_checksum_correct({write.data, kBlockSize}, *write.checksum))) {
      write.data = nullptr;
    }
    if (++checked_count % kBlocksPerYield == 0) co_await yield_to_event_loop(dependencies_.clock);
  }
}

SectorMask Checkpointer::find_unwritten_sectors(const BlockWrite& write) const {
  BlockRefs refs{};
  dependencies_.state.get_generations().front().index.resolve_block(write.volume_id,
                                                                    write.block_index, refs);
  return get_absent_sectors(refs);
}

Task<Bytes> Checkpointer::assemble_partial_blocks(CheckpointBatch& batch) {
  const auto partial_writes = std::ranges::partition(
      batch.writes, [](const BlockWrite& write) { return write.data != nullptr; });
  // The batch is in hash table order, which differs between runs.
  std::ranges::sort(partial_writes, {}, &BlockWrite::get_key);
  // It grows block by block, because clearing all of it at once would hold the loop.
  Bytes blocks;
  blocks.reserve(partial_writes.size() * kBlockSize);
  const SectorChecksum algorithm = select_sector_checksum(batch.feature_level);
  size_t assembled_count = 0;
  for (BlockWrite& write : partial_writes) {
    co_await condition_.wait_until([this] { return pending_read_count_ < kMaxPendingReadCount; });
    blocks.resize(++assembled_count * kBlockSize);
    const auto block = std::span(blocks).last(kBlockSize);
    ++pending_read_count_;
    read_sectors(dependencies_.state, dependencies_.store,
                 {.volume_id = write.volume_id,
                  .offset = write.block_index * kBlockSize,
                  .length = kBlockSize,
                  .generation_count = 1,
                  .blocks = block,
                  .lost_sectors = &write.lost_sectors},
                 [this, &write, block, algorithm](const Status& status) {
                   write.data = block.data();
                   write.checksum = compute_data_checksum(algorithm, block);
                   if (!status) write.inherited_sectors = find_unwritten_sectors(write);
                   --pending_read_count_;
                   condition_.notify_all();
                 });
    if (assembled_count % kBlocksPerYield == 0) co_await yield_to_event_loop(dependencies_.clock);
  }
  co_await condition_.wait_until([this] { return pending_read_count_ == 0; });
  co_return blocks;
}

void Checkpointer::deallocate_zero_blocks(CheckpointBatch& batch, size_t assembled_count) {
  const IndexGeneration& index = dependencies_.state.get_generations().front().index;
  const auto get_range_key = [](const BlockRange& range) {
    return std::pair(range.volume_id, range.first_block);
  };
  deallocated_blocks_.clear();
  auto kept_end = batch.writes.end() - static_cast<ptrdiff_t>(assembled_count);
  for (const BlockWrite& write : std::span(batch.writes).last(assembled_count)) {
    if ((write.inherited_sectors | write.lost_sectors) != 0 ||
        !index.has_only_zeroes(write.volume_id, write.block_index) ||
        !is_all_zero({write.data, kBlockSize})) {
      *kept_end++ = write;
    } else if (!index.is_zeroed(write.get_key())) {
      deallocated_blocks_.push_back({write.volume_id, write.block_index, 1});
    }
  }
  batch.writes.erase(kept_end, batch.writes.end());
  std::vector<BlockRange>& ranges = batch.zeroed_ranges;
  const auto first_added =
      ranges.insert(ranges.end(), deallocated_blocks_.begin(), deallocated_blocks_.end());
  std::ranges::inplace_merge(ranges, first_added, {}, get_range_key);
}

}  // namespace pairstore
