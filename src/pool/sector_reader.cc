#include "pool/sector_reader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace pairstore {
namespace {

struct Resolution {
  absl::InlinedVector<BlockRefs, 4> blocks;
  VolumeId store_volume_id;  // Where the absent sectors are.
};

// The store reads of one request. Blocks that the journal has in part are read whole, so the
// journal's sectors are set aside first: the ring may free them before the store answers.
struct StoreReads {
  struct SavedSector {
    std::byte* destination;
    std::array<std::byte, kSectorSize> data;
  };

  void finish_read(const Status& read_status) {
    if (!read_status) status = read_status;
    if (--pending_count > 0) return;
    for (const SavedSector& sector : saved_sectors) {
      std::memcpy(sector.destination, sector.data.data(), kSectorSize);
    }
    on_complete(status);
  }

  std::vector<SavedSector> saved_sectors;
  size_t pending_count = 1;
  Status status;
  Callback<Status> on_complete;
};

bool has_absent_sector(const BlockRefs& refs) {
  return std::ranges::find(refs, kAbsentSector) != refs.end();
}

// Returns the sectors of blocks that do not come from the store.
SectorMasks list_present_sectors(std::span<const BlockRefs> blocks) {
  SectorMasks masks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const auto mask = static_cast<SectorMask>(~get_absent_sectors(blocks[index]));
    if (mask == 0) continue;
    masks.resize(blocks.size());
    masks[index] = mask;
  }
  return masks;
}

Resolution resolve_sectors(const PoolState& state, const SectorRead& read) {
  Resolution resolution{.store_volume_id = read.volume_id};
  auto& blocks = resolution.blocks;
  blocks.resize(read.blocks.size() / kBlockSize);
  // Sectors outside the range need no source.
  const uint64_t end_offset = read.offset + read.length;
  std::fill_n(blocks.front().begin(), read.offset % kBlockSize / kSectorSize, kZeroSector);
  std::fill_n(blocks.back().rbegin(), (align_up(end_offset, kBlockSize) - end_offset) / kSectorSize,
              kZeroSector);

  for (size_t count = read.generation_count; count > 0; --count) {
    const IndexGeneration& index = state.get_generations()[count - 1].index;
    uint64_t block_index = read.offset / kBlockSize;
    for (BlockRefs& refs : blocks) {
      if (has_absent_sector(refs))
        index.resolve_block(resolution.store_volume_id, block_index, refs);
      ++block_index;
    }
    resolution.store_volume_id = index.get_source_volume(resolution.store_volume_id);
  }
  return resolution;
}

}  // namespace

SectorMask get_absent_sectors(const BlockRefs& refs) {
  unsigned mask = 0;
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (refs[index] == kAbsentSector) mask |= 1U << index;
  }
  return static_cast<SectorMask>(mask);
}

uint64_t read_sectors(const PoolState& state, Store& store, const SectorRead& read,
                      Callback<Status> on_complete) {
  const Resolution resolution = resolve_sectors(state, read);
  const auto& blocks = resolution.blocks;
  const auto store_reads = std::make_shared<StoreReads>();
  store_reads->on_complete = std::move(on_complete);

  uint64_t required_offset = state.get_read_barrier_offset();
  const auto copy_from_journal = [&](std::byte* destination, SectorRef ref, size_t size) {
    copy_into({destination, size}, {get_sector_data(state.get_ring(), ref), size});
    required_offset = std::max(required_offset, get_journal_offset(state.get_ring(), ref));
  };
  std::byte* next_sector = read.blocks.data();
  for (const BlockRefs& refs : blocks) {
    if (is_contiguous(refs)) {
      copy_from_journal(std::exchange(next_sector, next_sector + kBlockSize), refs[0], kBlockSize);
      continue;
    }
    const bool is_read_from_store = has_absent_sector(refs);
    for (const SectorRef ref : refs) {
      std::byte* destination = std::exchange(next_sector, next_sector + kSectorSize);
      if (ref == kAbsentSector) continue;
      if (is_read_from_store) {
        store_reads->saved_sectors.push_back({.destination = destination});
        destination = store_reads->saved_sectors.back().data.data();
      }
      if (ref == kZeroSector) {
        std::memset(destination, 0, kSectorSize);
      } else {
        copy_from_journal(destination, ref, kSectorSize);
      }
    }
  }

  for (size_t first = 0; first < blocks.size(); ++first) {
    size_t count = 0;
    while (first + count < blocks.size() && has_absent_sector(blocks[first + count])) ++count;
    if (count == 0) continue;
    ++store_reads->pending_count;
    store.read_sectors({.volume_id = resolution.store_volume_id,
                        .first_block = (read.offset / kBlockSize) + first,
                        .block_count = count},
                       list_present_sectors(std::span(blocks).subspan(first, count)),
                       read.blocks.subspan(first * kBlockSize, count * kBlockSize),
                       [store_reads](const Status& status) { store_reads->finish_read(status); });
    first += count;
  }
  store_reads->finish_read({});
  return required_offset;
}

}  // namespace pairstore
