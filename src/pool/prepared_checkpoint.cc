#include "pool/prepared_checkpoint.h"

#include <algorithm>

#include "base/sector_checksum.h"
#include "base/test_hooks.h"
#include "pool/checkpoint_backlog.h"
#include "pool/sector_reader.h"

namespace pairstore {
namespace {

// Hosts' reads queue behind these, so their number grows only while checkpoints limit the writes.
constexpr size_t kMaxPendingReadCount = 64;
constexpr size_t kMaxUrgentPendingReadCount = 512;
constexpr size_t kBlocksPerYield = 32;

void add_compressed_volumes(const VolumeCatalog& catalog, std::span<const BlockWrite> writes,
                            LineageIds& lineage_ids) {
  VolumeId previous_id = 0;
  for (const BlockWrite& write : writes) {
    if (std::exchange(previous_id, write.volume_id) == write.volume_id) continue;
    const Volume* volume = catalog.find_by_id(write.volume_id);
    if (volume != nullptr && volume->is_compressed()) {
      lineage_ids.try_emplace(write.volume_id, volume->lineage_id());
    }
  }
}

}  // namespace

PreparedCheckpoint::PreparedCheckpoint(Clock& clock, const PoolState& state, Store& store,
                                       const JournalGeneration& first, uint64_t max_end_offset,
                                       FeatureLevel feature_level)
    : clock_(clock),
      state_(state),
      store_(store),
      first_(first),
      batch_(first.index.make_batch(state.get_ring())),
      read_condition_(clock) {
  const std::deque<JournalGeneration>& generations = state.get_generations();
  const uint64_t max_bytes = get_max_merged_bytes(state.get_ring());
  max_end_offset = std::min(max_end_offset, first.begin_offset + max_bytes);
  // Partial writes allocate more in the store than they take in the ring.
  uint64_t allocation_bytes = first.allocation_bytes;
  size_t last_index = find_first_index();
  for (; last_index + 2 < generations.size(); ++last_index) {
    const JournalGeneration& next = generations[last_index + 1];
    allocation_bytes += next.allocation_bytes;
    if (next.end.offset > max_end_offset || allocation_bytes > max_bytes) break;
    CheckpointBatch later = next.index.make_batch(state.get_ring());
    // A partial block can inherit sectors only from a version that the store has committed.
    if (std::ranges::find(later.writes, nullptr, &BlockWrite::data) != later.writes.end()) break;
    record_probe("checkpoint.generation_merged");
    batch_.later_batches.push_back(std::move(later));
  }
  end_ = generations[last_index].end;
  batch_.metadata_pages = generations[last_index].metadata.list_parts();
  batch_.feature_level = feature_level;
  add_compressed_volumes(state.get_catalog(), batch_.writes, batch_.compressed_volumes);
  for (const CheckpointBatch& later : batch_.later_batches) {
    add_compressed_volumes(state.get_catalog(), later.writes, batch_.compressed_volumes);
  }
}

size_t PreparedCheckpoint::find_first_index() const {
  size_t index = 0;
  while (&state_.get_generations()[index] != &first_) ++index;
  return index;
}

Task<> PreparedCheckpoint::clear_damaged_blocks() {
  size_t checked_count = 0;
  for (BlockWrite& write : batch_.writes) {
    if (write.data != nullptr &&
        !is_checksum_correct({write.data, kBlockSize}, batch_.find_checksum(write.data))) {
      write.data = nullptr;
    }
    if (++checked_count % kBlocksPerYield == 0) co_await yield_to_event_loop(clock_);
  }
}

Task<> PreparedCheckpoint::assemble_partial_blocks() {
  const auto partial_writes = std::ranges::partition(
      batch_.writes, [](const BlockWrite& write) { return write.data != nullptr; });
  // The batch is in hash table order, which differs between runs.
  std::ranges::sort(partial_writes, {}, &BlockWrite::get_key);
  assembled_blocks_ = UninitializedBytes(partial_writes.size() * kBlockSize);
  StoreReaders* readers = store_.find_readers();
  if (readers != nullptr) co_await assemble_on_readers(*readers, partial_writes);
  const size_t max_read_count = get_max_read_count();
  size_t started_count = 0;
  for (size_t index = 0; index < partial_writes.size(); ++index) {
    if (partial_writes[index].data != nullptr) continue;
    while (pending_read_count_ >= max_read_count) co_await read_condition_.wait();
    start_assembly(partial_writes[index], get_assembled_block(index));
    if (++started_count % kBlocksPerYield == 0) co_await yield_to_event_loop(clock_);
  }
  while (pending_read_count_ > 0) co_await read_condition_.wait();
  deallocate_zero_blocks(partial_writes.size());
}

size_t PreparedCheckpoint::get_max_read_count() const {
  const bool is_urgent = get_checkpoint_backlog(state_) >= state_.get_ring().get_usable_bytes() / 4;
  return is_urgent ? kMaxUrgentPendingReadCount : kMaxPendingReadCount;
}

Task<> PreparedCheckpoint::assemble_on_readers(StoreReaders& readers,
                                               std::span<BlockWrite> writes) {
  const JournalRing& ring = state_.get_ring();
  const auto is_in_earlier_generation = [&](SectorRef ref) {
    return ref >= kFirstRingSector && get_journal_offset(ring, ref) < first_.begin_offset;
  };
  BlockAssembler& assembler =
      assembler_.emplace(readers, ring, select_sector_checksum(batch_.feature_level),
                         [this] { read_condition_.notify_all(); });
  for (size_t index = 0; index < writes.size(); ++index) {
    SectorSources sources =
        find_sector_sources(state_, writes[index].volume_id, writes[index].block_index * kBlockSize,
                            kBlockSize, find_first_index() + 1);
    if (std::ranges::none_of(sources.blocks.front(), is_in_earlier_generation)) {
      assembler.add_block(writes[index], std::move(sources), get_assembled_block(index));
    }
    if ((index + 1) % BlockAssembler::kGroupSize != 0) continue;
    assembler.send_group();
    co_await yield_to_event_loop(clock_);
    while (assembler.get_pending_count() >= get_max_read_count()) co_await read_condition_.wait();
  }
  assembler.send_group();
  while (assembler.get_pending_count() > 0) co_await read_condition_.wait();
}

void PreparedCheckpoint::start_assembly(BlockWrite& write, MutableByteSpan block) {
  std::memset(block.data(), 0, block.size());  // Sectors that cannot be read are stored too.
  ++pending_read_count_;
  read_sectors(state_, store_,
               {.volume_id = write.volume_id,
                .offset = write.block_index * kBlockSize,
                .length = kBlockSize,
                .generation_count = find_first_index() + 1,
                .blocks = block,
                .lost_sectors = &write.lost_sectors},
               [this, &write, block](const Status& status) {
                 write.data = block.data();
                 write.checksum =
                     compute_data_checksum(select_sector_checksum(batch_.feature_level), block);
                 if (!status) write.inherited_sectors = find_unwritten_sectors(write);
                 has_damage_ |= !status || write.lost_sectors != 0;
                 --pending_read_count_;
                 read_condition_.notify_all();
               });
}

SectorMask PreparedCheckpoint::find_unwritten_sectors(const BlockWrite& write) const {
  BlockRefs refs{};
  first_.index.resolve_block(write.volume_id, write.block_index, refs);
  return get_absent_sectors(refs);
}

void PreparedCheckpoint::deallocate_zero_blocks(size_t assembled_count) {
  const auto get_range_key = [](const BlockRange& range) {
    return std::pair(range.volume_id, range.first_block);
  };
  auto kept_end = batch_.writes.end() - static_cast<ptrdiff_t>(assembled_count);
  for (const BlockWrite& write : std::span(batch_.writes).last(assembled_count)) {
    if ((write.inherited_sectors | write.lost_sectors) != 0 ||
        !first_.index.has_only_zeroes(write.volume_id, write.block_index) ||
        !is_all_zero({write.data, kBlockSize})) {
      *kept_end++ = write;
    } else if (!first_.index.is_zeroed(write.get_key())) {
      deallocated_blocks_.push_back({write.volume_id, write.block_index, 1});
    }
  }
  batch_.writes.erase(kept_end, batch_.writes.end());
  std::vector<BlockRange>& ranges = batch_.zeroed_ranges;
  const auto first_added =
      ranges.insert(ranges.end(), deallocated_blocks_.begin(), deallocated_blocks_.end());
  std::ranges::inplace_merge(ranges, first_added, {}, get_range_key);
}

}  // namespace pairstore
