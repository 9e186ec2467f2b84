// The part of BlockMapWriter that garbage collection uses.
#include "base/test_hooks.h"
#include "store/map/block_map_writer.h"
#include "store/tree/await_all.h"

namespace pairstore {
namespace {

constexpr Duration kLookupCost(300);
constexpr Duration kBlockReadCost(500);

std::vector<BlockPointer> list_pointers(std::span<const TaggedBlock> blocks) {
  std::vector<BlockPointer> pointers(blocks.size());
  std::ranges::transform(blocks, pointers.begin(), &TaggedBlock::pointer);
  return pointers;
}

}  // namespace

Task<Result<BlockMapWriter::Relocation>> BlockMapWriter::relocate_blocks(
    std::vector<TaggedBlock> blocks, bool may_destroy) {
  if (blocks.empty() || get_tag_kind(blocks.front().tag) != BlockKind::kData) {
    co_return co_await relocate_pages(blocks);
  }
  Relocation relocation;
  std::vector<TaggedBlock> live_blocks =
      co_await select_live_data(std::move(blocks), relocation.read_status);
  relocation.live_count = live_blocks.size();
  if (!live_blocks.empty()) record_probe("store.live_data_selected");
  std::ranges::sort(live_blocks, {}, &TaggedBlock::tag);
  const Status status = co_await copy_data(live_blocks, may_destroy, relocation.read_status);
  if (!status) co_return forward_error(status);
  // A block whose entry is unreadable keeps it. Reads fail, because segment IDs are never reused.
  if (may_destroy) relocation.read_status = {};
  co_return relocation;
}

Task<std::vector<TaggedBlock>> BlockMapWriter::select_live_data(std::vector<TaggedBlock> blocks,
                                                                Status& read_status) {
  const auto bounds = std::ranges::minmax(
      blocks, {}, [](const TaggedBlock& block) { return block.pointer.address; });
  const KeyRange keys{get_dead_block_key(bounds.min.pointer.address),
                      get_dead_block_key(bounds.max.pointer.address).get_group_end()};
  const BufferedTree::PartialScan dead_masks = co_await dead_blocks_.scan_readable(keys);
  std::erase_if(blocks, [&](const TaggedBlock& block) {
    return is_marked_dead(dead_masks.entries, block.pointer.address) ||
           !state_.families.contains(get_key_chunk(get_tag_key(block.tag)).family_id);
  });

  // A block that is not marked dead still has its entry somewhere in the location tree. That entry
  // is current unless a page above it has a newer one, so no leaf has to be read.
  const bool has_dead_marks = dead_masks.gaps.empty();
  std::vector<Task<Result<std::optional<TreeEntry>>>> lookups;
  lookups.reserve(blocks.size());
  for (const TaggedBlock& block : blocks) {
    co_await slicer_.reserve_time(kLookupCost);
    const TreeKey key = get_tag_key(block.tag);
    lookups.push_back(has_dead_marks ? locations_.find_buffered_entry(key)
                                     : locations_.find_entry(key));
  }
  std::vector<TaggedBlock> live_blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const Result<std::optional<TreeEntry>> result = co_await lookups[index];
    if (!result) {
      read_status = forward_error(result);
      continue;
    }
    const std::optional<TreeEntry>& entry = *result;
    if (entry ? entry->value == blocks[index].pointer.address : has_dead_marks) {
      live_blocks.push_back(blocks[index]);
    }
  }
  co_return live_blocks;
}

Task<Status> BlockMapWriter::copy_data(std::span<const TaggedBlock> blocks, bool may_destroy,
                                       Status& read_status) {
  if (blocks.empty()) co_return Status();
  co_await slicer_.reserve_time(kBlockReadCost * blocks.size());
  const Result<Bytes> contents = co_await read_block_list(log_.get_array(), list_pointers(blocks));
  if (contents) {
    record_probe("store.data_relocated");
    std::vector<BlockAppend> appends;
    appends.reserve(blocks.size());
    for (const TaggedBlock& block : blocks) {
      appends.push_back(
          {&(*contents)[appends.size() * kBlockSize], block.tag, block.pointer.checksum});
    }
    co_return co_await append_data(LogStream::kRelocatedData, appends);
  }
  if (contents.error().code == ErrorCode::kUnavailable) {
    read_status = forward_error(contents);
    co_return Status();
  }
  if (blocks.size() == 1) {
    record_probe("store.unreadable_block_kept");
    const TreeKey key = get_tag_key(blocks.front().tag);
    options_.on_unreadable_block(key);
    if (may_destroy) locations_.put(make_pointer_entry(key, kDestroyedBlock));
    if (!is_mutation_enabled("unreadable-block-retention")) read_status = forward_error(contents);
    co_return Status();
  }
  // Bisect, so that only the unreadable blocks stay.
  Task<Status> first_half = copy_data(blocks.first(blocks.size() / 2), may_destroy, read_status);
  const Status second_status =
      co_await copy_data(blocks.subspan(blocks.size() / 2), may_destroy, read_status);
  const Status first_status = co_await first_half;
  co_return first_status ? second_status : first_status;
}

// Ignores blobs: the transaction replaces those in collected segments from memory.
Task<BlockMapWriter::Relocation> BlockMapWriter::relocate_pages(
    std::span<const TaggedBlock> blocks) {
  std::vector<Task<Result<bool>>> lookups;
  for (const TaggedBlock& block : blocks) {
    co_await slicer_.reserve_time(kLookupCost);
    const BlockKind kind = get_tag_kind(block.tag);
    if (kind == BlockKind::kOwnershipPage) lookups.push_back(owners_.relocate_page(block));
    if (kind == BlockKind::kLocationPage) lookups.push_back(locations_.relocate_page(block));
    if (kind == BlockKind::kDeadBlockPage) lookups.push_back(dead_blocks_.relocate_page(block));
  }
  const Result<std::vector<bool>> is_live = co_await await_all(std::move(lookups));
  if (!is_live) co_return Relocation{.read_status = forward_error(is_live)};
  const size_t live_count = std::ranges::count(*is_live, true);
  if (live_count > 0) record_probe("store.pages_relocated");
  co_return Relocation{.live_count = live_count};
}

}  // namespace pairstore
