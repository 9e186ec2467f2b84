#include "store/log/block_reader.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Longer reads come from streams and backups, which would evict the blocks that are read again.
constexpr uint64_t kMaxCachedReadBlocks = 16;
// A longer iteration has a backlog of reads. They must not wait for copies into the cache, which
// cause a page fault each while it grows after a start or a takeover.
constexpr Duration kMaxCachingIterationDuration = std::chrono::microseconds(250);

std::unexpected<Error> make_lost_block_error(VolumeId volume_id, uint64_t block_index,
                                             BlockPointer pointer) {
  return make_error(ErrorCode::kIoError,
                    "the {} of the block at offset {} of volume ID {} are unreadable; see "
                    "'pairstore loss list'",
                    pointer == kUnmappedBlock ? "map entries" : "contents",
                    block_index * kBlockSize, volume_id);
}

bool is_whole_block(BlockPointer pointer) {
  return is_stored_block(pointer) || pointer.address == 0;
}

SectorMask get_needed_sectors(const StoreRead& read, size_t block_index) {
  return read.unneeded_sectors.empty()
             ? kAllSectors
             : static_cast<SectorMask>(~read.unneeded_sectors[block_index]);
}

}  // namespace

void BlockReader::read_sectors(const ReadView& view, const StoreRead& read,
                               Callback<Status> on_complete) {
  PAIRSTORE_CHECK(read.destination.size() == read.range.block_count * kBlockSize);
  absl::InlinedVector<BlockPointer, kMaxCachedReadBlocks> pointers(read.range.block_count);
  if (try_find_block_pointers(pages_, view.map, read.range, find_view_cache(view), scanned_entries_,
                              pointers) &&
      std::ranges::all_of(pointers, is_whole_block)) {
    read_whole_blocks(view, read, pointers, std::move(on_complete));
  } else {
    slow_reads_.add_task(run_slow_read(view, {read.range, read.unneeded_sectors, read.destination,
                                              std::move(on_complete), read.is_for_checkpoint}));
  }
}

Task<> BlockReader::run_slow_read(const ReadView& view, StoreRead read) {
  const uint64_t unavailable_pages = pages_.get_counters().unavailable_pages;
  const BlockRange range = read.range;
  const std::vector<BlockPointer> pointers =
      co_await find_block_pointers(pages_, view.map, range, find_view_cache(view));
  Status status;
  for (size_t index = 0; status && index < pointers.size(); ++index) {
    const SectorMask sectors = get_needed_sectors(read, index);
    if (is_whole_block(pointers[index]) || sectors == 0) continue;
    if (pointers[index] == kPartialBlock) {
      status = co_await read_partial_block(view.map, range.volume_id, range.first_block + index,
                                           sectors, &read.destination[index * kBlockSize]);
    } else {
      status = make_lost_block_error(range.volume_id, range.first_block + index, pointers[index]);
    }
  }
  if (status) {
    read_whole_blocks(view, read, pointers, std::exchange(read.on_complete, nullptr));
    co_return;
  }
  if (pages_.get_counters().unavailable_pages != unavailable_pages) {
    status.error().code = ErrorCode::kUnavailable;
  }
  report_failure(view, range, status);
  std::exchange(read.on_complete, nullptr)(std::move(status));
}

void BlockReader::read_whole_blocks(const ReadView& view, const StoreRead& read,
                                    std::span<const BlockPointer> pointers,
                                    Callback<Status> on_complete) {
  BlockReads blocks;
  for (size_t index = 0; index < pointers.size(); ++index) {
    const BlockPointer pointer = pointers[index];
    std::byte* block = &read.destination[index * kBlockSize];
    if (get_needed_sectors(read, index) == 0) continue;
    if (pointer.address == 0) {
      std::memset(block, 0, kBlockSize);
    } else if (is_stored_block(pointer) && !is_fragment(pointer) &&
               !cache_.try_copy_block(pointer, block)) {
      blocks.push_back({pointer, block});
    }
  }
  const size_t whole_block_count = blocks.size();
  std::optional<FragmentReads> fragments = prepare_fragments(read, pointers, blocks);
  const BlockRange next_range = read_ahead_ != nullptr && !read.is_for_checkpoint
                                    ? read_ahead_->record_read(read.range)
                                    : BlockRange();
  if (blocks.empty() && !fragments) {
    on_complete({});
    return;
  }
  DiskRead& disk_read = disk_reads_.acquire_slot();
  disk_read = {&view,
               read.range,
               std::move(blocks),
               whole_block_count,
               std::move(fragments),
               std::move(on_complete)};
  if (disk_read.blocks.empty()) {
    finish_disk_read(disk_read, {});
    return;
  }
  const auto on_read = [this, &disk_read](Status status) {
    finish_disk_read(disk_read, std::move(status));
  };
  if (read_ahead_ == nullptr) {
    pages_.get_blocks().read_blocks(disk_read.blocks, on_read);
    return;
  }
  // The read can complete inside the call, and so release the view.
  const std::vector<BlockPointer> next_pointers = find_stored_cells(view, next_range);
  read_ahead_->read_blocks(disk_read.blocks, on_read,
                           /*are_read_again=*/disk_read.fragments.has_value());
  read_ahead_->prefetch_blocks(next_pointers);
}

std::optional<BlockReader::FragmentReads> BlockReader::prepare_fragments(
    const StoreRead& read, std::span<const BlockPointer> pointers, BlockReads& blocks) {
  absl::InlinedVector<BlockPointer, kMaxCachedReadBlocks> fragments;
  decltype(FragmentReads::destinations) destinations;
  for (size_t index = 0; index < pointers.size(); ++index) {
    if (!is_fragment(pointers[index]) || get_needed_sectors(read, index) == 0) continue;
    fragments.push_back(pointers[index]);
    destinations.emplace_back(index, &read.destination[index * kBlockSize]);
  }
  if (fragments.empty()) return std::nullopt;
  record_probe("store.fragment_read");
  FragmentBuffer buffer(pages_.get_blocks(), fragments);
  for (size_t index = 0; index < buffer.get_cell_count(); ++index) {
    const BlockRead cell = buffer.get_cell_read(index);
    if (!cache_.try_copy_block(cell.pointer, cell.destination)) blocks.push_back(cell);
  }
  return FragmentReads{std::move(buffer), std::move(destinations)};
}

Status BlockReader::expand_fragments(const DiskRead& read) {
  for (size_t index = 0; read.fragments && index < read.fragments->destinations.size(); ++index) {
    const auto [range_index, destination] = read.fragments->destinations[index];
    const ByteSpan fragment = read.fragments->buffer.copy_fragment(index, destination);
    const uint64_t block_index = get_location_block_index(get_fragment_key(fragment));
    if (block_index != read.range.first_block + range_index) {
      return make_error(ErrorCode::kCorruption, "block {} of volume ID {} has the data of block {}",
                        read.range.first_block + range_index, read.range.volume_id, block_index);
    }
    if (Status status = codec_.expand_fragment(fragment, destination); !status) return status;
  }
  return {};
}

std::vector<BlockPointer> BlockReader::find_stored_cells(const ReadView& view, BlockRange range) {
  if (range.block_count == 0) return {};
  std::vector<BlockPointer> pointers(range.block_count);
  // A failure leaves the pointers that were found before it.
  try_find_block_pointers(pages_, view.map, range, find_view_cache(view), scanned_entries_,
                          pointers);
  std::erase_if(pointers, std::not_fn(is_stored_block));
  if (std::ranges::none_of(pointers, is_fragment)) return pointers;
  const CellPointers cells = list_cells(pages_.get_blocks(), pointers);
  return {cells.begin(), cells.end()};
}

void BlockReader::finish_disk_read(DiskRead& read, Status status) {
  if (status) status = expand_fragments(read);
  if (!status) {
    report_failure(*read.view, read.range, status);
  } else if (read.range.block_count <= kMaxCachedReadBlocks &&
             clock_.get_time() - clock_.get_wake_time() <= kMaxCachingIterationDuration) {
    for (size_t index = 0; index < read.blocks.size(); ++index) {
      // A scan reads a cell several times, for different blocks.
      cache_.record_miss(read.blocks[index].pointer.address, read.blocks[index].destination,
                         index < read.whole_block_count ? 0 : read.range.first_block);
    }
  }
  read.fragments.reset();
  disk_reads_.release_slot(read);
  std::exchange(read.on_complete, nullptr)(std::move(status));
}

void BlockReader::report_failure(const ReadView& view, BlockRange range, const Status& status) {
  if (status.error().code == ErrorCode::kUnavailable) return;
  on_failure_(view.map.family_ids.get_family_id(range.volume_id), get_block_interval(range));
}

Task<Status> BlockReader::read_partial_block(const BlockMapState& map, VolumeId volume_id,
                                             uint64_t block_index, SectorMask sectors,
                                             std::byte* destination) {
  record_probe("store.partial_block_read");
  std::memset(destination, 0, kBlockSize);
  const std::vector<BlockPart> parts =
      co_await find_block_parts(pages_, map, volume_id, block_index);
  for (const BlockPart& part : parts) {
    if ((part.sectors & sectors) == 0 || part.pointer.address == 0) continue;
    if (!is_stored_block(part.pointer)) {
      co_return make_lost_block_error(volume_id, block_index, part.pointer);
    }
    const Result<Bytes> contents =
        co_await read_data_block(pages_.get_blocks(), codec_, part.pointer);
    if (!contents) co_return forward_error(contents);
    copy_sectors(part.sectors, contents->data(), destination);
  }
  co_return Status();
}

}  // namespace pairstore
