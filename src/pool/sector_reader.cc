#include "pool/sector_reader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

struct Resolution {
  absl::InlinedVector<BlockRefs, 4> blocks;
  VolumeId store_volume_id;  // Where the absent sectors are.
};

// The store reads and the journal repairs that one request awaits. Blocks that the journal has in
// part are read whole, so the journal's sectors are set aside first: the ring may free them before
// the store answers.
struct PendingRead : std::enable_shared_from_this<PendingRead> {
  struct SavedSector {
    std::byte* destination;
    std::array<std::byte, kSectorSize> data;
  };

  PendingRead(Store& source, const SectorRead& sector_read, Callback<Status> callback)
      : store(source), read(sector_read), on_complete(std::move(callback)) {}

  // If is_only_part, nothing else writes to read.blocks, so the store's thread also decrypts them.
  void start_store_read(StoreRead store_read, bool is_only_part) {
    ++part_count;
    store_read.is_for_checkpoint = read.lost_sectors != nullptr;
    if (is_only_part && !read.ciphers.empty()) {
      store_read.transform = [this](size_t thread_index) { decrypt_blocks(thread_index); };
    }
    store_read.on_complete = [self = shared_from_this()](const Status& read_status) {
      self->finish_part(read_status);
    };
    store.start_read(std::move(store_read));
  }

  void finish_part(const Status& read_status) {
    if (!read_status) status = read_status;
    if (--part_count > 0) return;
    if (!is_decrypted && status && !read.ciphers.empty()) {
      start_store_read({}, /*is_only_part=*/true);
      return;
    }
    if (!is_decrypted) restore_saved_sectors();
    on_complete(status);
  }

  void decrypt_blocks(size_t thread_index) {
    restore_saved_sectors();
    read.ciphers[thread_index].decrypt_blocks(read.lineage_id, read.offset / kBlockSize,
                                              read.blocks);
    is_decrypted = true;
  }

  void restore_saved_sectors() const {
    for (const SavedSector& sector : saved_sectors) {
      std::memcpy(sector.destination, sector.data.data(), kSectorSize);
    }
  }

  void save_sector(std::byte* destination, ByteSpan data) {
    saved_sectors.push_back({.destination = destination});
    copy_into(saved_sectors.back().data, data);
  }

  Store& store;
  SectorRead read;
  std::vector<SavedSector> saved_sectors;  // A later one replaces an earlier one.
  size_t part_count = 1;
  bool is_decrypted = false;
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

void await_repair(JournalRing& ring, const ChecksummedRange& sector, const SectorRead& read,
                  std::byte* destination, const std::shared_ptr<PendingRead>& pending) {
  record_probe("read.waits_for_journal_repair");
  ++pending->part_count;
  ring.get_damage_table().report_damage(sector, [=](const Result<ByteSpan>& repaired) {
    const auto read_offset = static_cast<uint64_t>(destination - read.blocks.data());
    if (repaired) {
      pending->save_sector(destination, *repaired);
      pending->finish_part({});
    } else if (read.lost_sectors != nullptr) {
      *read.lost_sectors |= 1U << (read_offset / kSectorSize);
      pending->finish_part({});
    } else {
      pending->finish_part(make_error(repaired.error().code,
                                      "cannot read offset {} of volume {}: {}",
                                      align_down(read.offset, kBlockSize) + read_offset,
                                      read.volume_id, repaired.error().message));
    }
  });
}

// Verifies the copy and not the ring, which could be damaged in between. Returns the journal
// offset.
uint64_t copy_from_journal(JournalRing& ring, SectorRef first_ref, const SectorRead& read,
                           MutableByteSpan destination,
                           const std::shared_ptr<PendingRead>& pending) {
  const uint64_t offset = get_journal_offset(ring, first_ref);
  copy_into(destination, {get_sector_data(ring, first_ref), destination.size()});
  if (is_mutation_enabled("journal-verification") ||
      ring.get_sector_range(offset, destination.size() / kSectorSize)
          .is_content_correct(destination)) {
    return offset;
  }
  for (size_t start = 0; start < destination.size(); start += kSectorSize) {
    const ChecksummedRange sector = ring.get_sector_range(offset + start);
    if (!sector.is_content_correct(destination.subspan(start, kSectorSize))) {
      await_repair(ring, sector, read, &destination[start], pending);
    }
  }
  return offset;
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
  const auto pending = std::make_shared<PendingRead>(store, read, std::move(on_complete));

  uint64_t required_offset = state.get_read_barrier_offset(read.volume_id);
  const auto copy_sectors = [&](SectorRef ref, MutableByteSpan destination) {
    required_offset = std::max(
        required_offset, copy_from_journal(state.get_ring(), ref, read, destination, pending));
  };
  std::byte* next_sector = read.blocks.data();
  for (const BlockRefs& refs : blocks) {
    if (is_contiguous(refs)) {
      copy_sectors(refs[0], {std::exchange(next_sector, next_sector + kBlockSize), kBlockSize});
      continue;
    }
    const bool is_read_from_store = has_absent_sector(refs);
    for (const SectorRef ref : refs) {
      const MutableByteSpan sector(std::exchange(next_sector, next_sector + kSectorSize),
                                   kSectorSize);
      if (ref == kAbsentSector) continue;
      if (ref == kZeroSector) {
        std::memset(sector.data(), 0, kSectorSize);
      } else {
        copy_sectors(ref, sector);
      }
      if (is_read_from_store) pending->save_sector(sector.data(), sector);
    }
  }

  bool has_other_parts = pending->part_count > 1;
  for (size_t first = 0; first < blocks.size(); ++first) {
    size_t count = 0;
    while (first + count < blocks.size() && has_absent_sector(blocks[first + count])) ++count;
    if (count == 0) continue;
    const auto later_blocks = std::span(blocks).subspan(first + count);
    const bool is_only_part = !std::exchange(has_other_parts, true) &&
                              std::ranges::none_of(later_blocks, has_absent_sector);
    pending->start_store_read(
        {.range = {resolution.store_volume_id, (read.offset / kBlockSize) + first, count},
         .unneeded_sectors = list_present_sectors(std::span(blocks).subspan(first, count)),
         .destination = read.blocks.subspan(first * kBlockSize, count * kBlockSize)},
        is_only_part);
    first += count;
  }
  pending->finish_part({});
  return required_offset;
}

}  // namespace pairstore
