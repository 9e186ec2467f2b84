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

Task<Result<size_t>> BlockMapWriter::relocate_blocks(std::vector<TaggedBlock> blocks) {
  if (blocks.empty() || get_tag_kind(blocks.front().tag) != BlockKind::kData) {
    co_return co_await relocate_pages(blocks);
  }
  Result<std::vector<TaggedBlock>> live_blocks = co_await select_live_data(std::move(blocks));
  if (!live_blocks) co_return forward_error(live_blocks);
  std::ranges::sort(*live_blocks, {}, &TaggedBlock::tag);
  const Status status = co_await copy_data(*live_blocks);
  if (!status) co_return forward_error(status);
  co_return live_blocks->size();
}

// A block that is not marked dead still has its entry somewhere in the location tree. That entry is
// current unless an interior page buffers a newer one, so no leaf has to be read.
Task<Result<std::vector<TaggedBlock>>> BlockMapWriter::select_live_data(
    std::vector<TaggedBlock> blocks) {
  const auto bounds = std::ranges::minmax(
      blocks, {}, [](const TaggedBlock& block) { return block.pointer.address; });
  const KeyRange keys{get_dead_block_key(bounds.min.pointer.address),
                      get_dead_block_key(bounds.max.pointer.address).get_group_end()};
  const Result<EntryVector> dead_masks = co_await dead_blocks_.scan(keys);
  if (!dead_masks) co_return forward_error(dead_masks);
  std::erase_if(blocks, [&](const TaggedBlock& block) {
    return is_marked_dead(*dead_masks, block.pointer.address);
  });

  std::vector<Task<Result<std::optional<TreeEntry>>>> lookups;
  lookups.reserve(blocks.size());
  for (const TaggedBlock& block : blocks) {
    co_await slicer_.reserve_time(kLookupCost);
    lookups.push_back(locations_.find_buffered_entry(get_tag_key(block.tag)));
  }
  const auto buffered_entries = co_await await_all(std::move(lookups));
  if (!buffered_entries) co_return forward_error(buffered_entries);

  std::vector<TaggedBlock> live_blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const std::optional<TreeEntry>& entry = (*buffered_entries)[index];
    if (!entry || entry->value == blocks[index].pointer.address)
      live_blocks.push_back(blocks[index]);
  }
  co_return live_blocks;
}

Task<Status> BlockMapWriter::copy_data(std::span<const TaggedBlock> blocks) {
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
  if (blocks.size() == 1) {
    record_probe("store.unreadable_block_relocated");
    locations_.put(make_pointer_entry(get_tag_key(blocks.front().tag), kUnreadableBlock));
    co_return Status();
  }
  // Bisect, so that only the unreadable blocks are lost.
  const Status status = co_await copy_data(blocks.first(blocks.size() / 2));
  if (!status) co_return status;
  co_return co_await copy_data(blocks.subspan(blocks.size() / 2));
}

// Ignores blobs: each transaction replaces all of them.
Task<Result<size_t>> BlockMapWriter::relocate_pages(std::span<const TaggedBlock> blocks) {
  std::vector<Task<Result<bool>>> lookups;
  for (const TaggedBlock& block : blocks) {
    co_await slicer_.reserve_time(kLookupCost);
    const BlockKind kind = get_tag_kind(block.tag);
    if (kind == BlockKind::kOwnershipPage) lookups.push_back(owners_.relocate_page(block));
    if (kind == BlockKind::kLocationPage) lookups.push_back(locations_.relocate_page(block));
    if (kind == BlockKind::kDeadBlockPage) lookups.push_back(dead_blocks_.relocate_page(block));
  }
  const Result<std::vector<bool>> is_live = co_await await_all(std::move(lookups));
  if (!is_live) co_return forward_error(is_live);
  const size_t live_count = std::ranges::count(*is_live, true);
  if (live_count > 0) record_probe("store.pages_relocated");
  co_return live_count;
}

}  // namespace pairstore
