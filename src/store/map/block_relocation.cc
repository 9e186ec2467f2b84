// The part of BlockMapWriter that garbage collection uses.
#include "base/test_hooks.h"
#include "store/map/block_map_writer.h"
#include "store/tree/await_all.h"

namespace pairstore {
namespace {

constexpr Duration kLookupCost(300);
constexpr Duration kBlockReadCost(500);
constexpr uint64_t kMaxBorrowedBlockCount = 64 * kMiB / kBlockSize;

}  // namespace

Task<Result<BlockMapWriter::Relocation>> BlockMapWriter::relocate_blocks(
    std::vector<TaggedBlock> blocks, bool may_destroy) {
  std::vector<TaggedBlock> fragments = extract_fragments(blocks);
  if (fragments.empty() &&
      (blocks.empty() || get_tag_kind(blocks.front().tag) != BlockKind::kData)) {
    co_return co_await relocate_pages(blocks);
  }
  const Task<LoadedFragments> fragment_load =
      load_unmarked_fragments(dead_blocks_, log_.get_array(), std::move(fragments));
  Relocation relocation;
  std::vector<TaggedBlock> live_blocks =
      co_await select_live_data(get_liveness_sources(), std::move(blocks), relocation.read_status);
  relocation.live_count = live_blocks.size();
  if (!live_blocks.empty()) record_probe("store.live_data_selected");
  std::ranges::sort(live_blocks, {}, &TaggedBlock::tag);
  Status status = co_await copy_data(live_blocks, may_destroy, relocation.read_status);
  const LoadedFragments loaded = co_await fragment_load;
  if (status) status = co_await relocate_fragments(loaded, relocation);
  if (!status) co_return forward_error(status);
  co_await keep_unreadable_fragments(loaded, may_destroy, relocation.read_status);
  // A block whose entry is unreadable keeps it. Reads fail, because segment IDs are never reused.
  if (may_destroy) relocation.read_status = {};
  co_return relocation;
}

Task<Result<BlockMapWriter::Relocation>> BlockMapWriter::relocate_loaded_blocks(
    LoadedBlocks loaded) {
  Relocation relocation;
  const std::vector<TaggedBlock> live_blocks =
      co_await select_live_data(get_liveness_sources(), loaded.blocks, relocation.read_status);
  relocation.live_count = live_blocks.size();
  Status status = co_await append_loaded_blocks(loaded, live_blocks);
  if (status) status = co_await relocate_fragments(loaded.fragments, relocation);
  if (!status) co_return forward_error(status);
  co_return relocation;
}

Task<Status> BlockMapWriter::relocate_fragments(const LoadedFragments& loaded,
                                                Relocation& relocation) {
  const std::vector<TaggedBlock> live_fragments =
      co_await select_live_data(get_liveness_sources(), loaded.fragments, relocation.read_status);
  if (live_fragments.empty()) co_return Status();
  record_probe("store.fragments_relocated");
  relocation.live_count += live_fragments.size();
  std::vector<std::pair<BlockTag, ByteSpan>> contents;
  ByteSpan rest = *loaded.contents;
  for (const TaggedBlock& fragment : loaded.fragments) {
    const size_t size = get_stored_size(fragment.pointer);
    if (contents.size() < live_fragments.size() &&
        live_fragments[contents.size()].pointer == fragment.pointer) {
      contents.emplace_back(fragment.tag, rest.first(size));
    }
    rest = rest.subspan(size);
  }
  std::ranges::sort(contents, {}, &std::pair<BlockTag, ByteSpan>::first);
  const std::shared_ptr<const void> owner = loaded.contents;
  for (const auto& [tag, fragment] : contents) relocated_fragments_.add_fragment(fragment, owner);
  co_return co_await relocated_fragments_.append_full_stripes();
}

Task<> BlockMapWriter::keep_unreadable_fragments(const LoadedFragments& loaded, bool may_destroy,
                                                 Status& read_status) {
  if (loaded.read_status) co_return;
  record_probe("store.unreadable_fragment_kept");
  read_status = loaded.read_status;
  std::vector<TaggedBlock> keyed_fragments;
  for (const TaggedBlock& fragment : loaded.unreadable_fragments) {
    if (get_tag_kind(fragment.tag) == BlockKind::kData) {
      keyed_fragments.push_back(fragment);
    } else {
      options_.on_unreadable_cell(get_cell_address(fragment.pointer));
    }
  }
  keyed_fragments =
      co_await select_live_data(get_liveness_sources(), std::move(keyed_fragments), read_status);
  for (const TaggedBlock& fragment : keyed_fragments) {
    keep_unreadable_block(get_tag_key(fragment.tag), may_destroy);
  }
}

void BlockMapWriter::keep_unreadable_block(TreeKey key, bool may_destroy) {
  options_.on_unreadable_block(key);
  if (may_destroy) put_location(make_pointer_entry(key, kDestroyedBlock));
}

Task<Status> BlockMapWriter::append_loaded_blocks(const LoadedBlocks& loaded,
                                                  std::span<const TaggedBlock> blocks) {
  if (!blocks.empty()) record_probe("store.data_relocated");
  // Without threads, copying at once costs the same and bounds the memory of the contents.
  const bool is_borrowed = has_threads_ && borrowed_block_count_ < kMaxBorrowedBlockCount;
  if (is_borrowed) borrowed_block_count_ += loaded.blocks.size();
  const std::shared_ptr<const void> owner = loaded.contents;
  std::vector<BlockAppend> appends;
  appends.reserve(blocks.size());
  size_t index = 0;
  for (const TaggedBlock& block : blocks) {
    while (loaded.blocks[index].pointer != block.pointer) ++index;
    appends.push_back({&(*loaded.contents)[index * kBlockSize], block.tag, block.pointer.checksum,
                       is_borrowed, &owner});
  }
  co_return co_await append_data(LogStream::kRelocatedData, appends);
}

Task<Status> BlockMapWriter::copy_data(std::span<const TaggedBlock> blocks, bool may_destroy,
                                       Status& read_status) {
  if (blocks.empty()) co_return Status();
  co_await slicer_.reserve_time(kBlockReadCost * blocks.size());
  std::vector<TaggedBlock> unread_blocks(blocks.begin(), blocks.end());
  const Result<LoadedBlocks> contents =
      co_await load_blocks(log_.get_array(), std::move(unread_blocks));
  if (contents) co_return co_await append_loaded_blocks(*contents, contents->blocks);
  if (contents.error().code == ErrorCode::kUnavailable) {
    read_status = forward_error(contents);
    co_return Status();
  }
  if (blocks.size() == 1) {
    record_probe("store.unreadable_block_kept");
    keep_unreadable_block(get_tag_key(blocks.front().tag), may_destroy);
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
