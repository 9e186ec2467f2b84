#include "pool/sector_sources.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

bool has_absent_sector(const BlockRefs& refs) {
  return std::ranges::count(refs, kAbsentSector) > 0;  // Has no branch.
}

// Verifies the copy and not the ring, which could be damaged in between.
void copy_from_journal(const JournalRing& ring, SectorRef first_ref, MutableByteSpan destination,
                       SectorAssembler::DamageHandler on_damage) {
  const size_t sector_count = destination.size() / kSectorSize;
  copy_into(destination, {get_sector_data(ring, first_ref), destination.size()});
  if (is_mutation_enabled("journal-verification") ||
      is_checksum_correct(destination, get_data_checksum(ring, first_ref, sector_count))) {
    return;
  }
  for (SectorRef index = 0; index < sector_count; ++index) {
    const SectorRef ref = first_ref + (index * kSectorRefStride);
    const MutableByteSpan sector = destination.subspan(index * kSectorSize, kSectorSize);
    if (!is_checksum_correct(sector, get_data_checksum(ring, ref, 1)))
      on_damage(ref, sector.data());
  }
}

// Returns the read of the blocks from the first to the last that has an absent sector.
StoreRead make_store_read(const SectorSources& sources, MutableByteSpan destination) {
  const std::span<const BlockRefs> blocks = sources.blocks;
  size_t begin = 0;
  size_t end = blocks.size();
  while (begin < end && !has_absent_sector(blocks[begin])) ++begin;
  while (begin < end && !has_absent_sector(blocks[end - 1])) --end;
  StoreRead read{
      .range = {sources.store_volume_id, sources.first_block + begin, end - begin},
      .destination = destination.subspan(begin * kBlockSize, (end - begin) * kBlockSize)};
  for (size_t index = begin; index < end; ++index) {
    const auto mask = static_cast<SectorMask>(~get_absent_sectors(blocks[index]));
    if (mask == 0) continue;
    read.unneeded_sectors.resize(end - begin);
    read.unneeded_sectors[index - begin] = mask;
  }
  return read;
}

}  // namespace

SectorMask get_absent_sectors(const BlockRefs& refs) {
  unsigned mask = 0;
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (refs[index] == kAbsentSector) mask |= 1U << index;
  }
  return static_cast<SectorMask>(mask);
}

SectorSources find_sector_sources(const PoolState& state, VolumeId volume_id, uint64_t offset,
                                  uint64_t length, size_t generation_count) {
  SectorSources sources{.first_block = offset / kBlockSize,
                        .required_offset = state.get_read_barrier_offset(volume_id),
                        .store_volume_id = volume_id};
  auto& blocks = sources.blocks;
  const uint64_t end_offset = offset + length;
  blocks.resize(divide_rounding_up(end_offset, kBlockSize) - sources.first_block);
  // Sectors outside the range need no source.
  std::fill_n(blocks.front().begin(), offset % kBlockSize / kSectorSize, kZeroSector);
  std::fill_n(blocks.back().rbegin(), (align_up(end_offset, kBlockSize) - end_offset) / kSectorSize,
              kZeroSector);

  const auto find_min_age = [&] {
    return state.get_generation_filter().find_min_age(sources.store_volume_id, sources.first_block,
                                                      sources.first_block + blocks.size());
  };
  size_t min_age = find_min_age();
  size_t age = state.get_generations().size() - generation_count;
  bool is_searched = false;
  for (const JournalGeneration& generation :
       state.get_generations() | std::views::reverse | std::views::drop(age)) {
    const IndexGeneration& index = generation.index;
    if (age++ < min_age && index.has_only_writes()) continue;
    is_searched = true;
    uint64_t block_index = sources.first_block;
    for (BlockRefs& refs : blocks) {
      if (has_absent_sector(refs)) index.resolve_block(sources.store_volume_id, block_index, refs);
      ++block_index;
    }
    if (std::ranges::none_of(blocks, has_absent_sector)) break;
    if (!index.has_operation_on_volume(sources.store_volume_id)) continue;
    sources.store_volume_id = index.get_source_volume(sources.store_volume_id);
    min_age = find_min_age();
  }
  if (!is_searched) return sources;

  for (const BlockRefs& refs : blocks) {
    for (const SectorRef ref : std::span(refs).first(is_contiguous(refs) ? 1 : refs.size())) {
      if (ref < kFirstRingSector) continue;
      sources.required_offset =
          std::max(sources.required_offset, get_journal_offset(state.get_ring(), ref));
    }
  }
  return sources;
}

StoreRead SectorAssembler::copy_journal_sectors(const JournalRing& ring,
                                                const SectorSources& sources,
                                                MutableByteSpan blocks, DamageHandler on_damage) {
  for (size_t block_index = 0; block_index < sources.blocks.size(); ++block_index) {
    const BlockRefs& refs = sources.blocks[block_index];
    const MutableByteSpan block = blocks.subspan(block_index * kBlockSize, kBlockSize);
    const SectorMask absent_sectors = get_absent_sectors(refs);
    if (absent_sectors == kAllSectors) continue;
    if (is_contiguous(refs)) {
      copy_from_journal(ring, refs[0], block, on_damage);
      continue;
    }
    for (size_t index = 0; index < kSectorsPerBlock; ++index) {
      if (refs[index] == kAbsentSector) continue;
      const MutableByteSpan sector = block.subspan(index * kSectorSize, kSectorSize);
      if (refs[index] == kZeroSector) {
        std::memset(sector.data(), 0, kSectorSize);
      } else {
        copy_from_journal(ring, refs[index], sector, on_damage);
      }
      if (absent_sectors != 0) save_sector(sector.data(), sector);
    }
  }
  return make_store_read(sources, blocks);
}

void SectorAssembler::save_sector(std::byte* destination, ByteSpan data) {
  saved_sectors_.push_back({.destination = destination});
  copy_into(saved_sectors_.back().data, data);
}

void SectorAssembler::restore_saved_sectors() {
  for (const SavedSector& sector : saved_sectors_) {
    std::memcpy(sector.destination, sector.data.data(), kSectorSize);
  }
  saved_sectors_.clear();
}

}  // namespace pairstore
