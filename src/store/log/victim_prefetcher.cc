#include "store/log/victim_prefetcher.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

constexpr uint64_t kMaxPrefetchedBlocks = 48 * kMiB / kBlockSize;

Task<Result<LoadedBlocks>> load_live_blocks(MapThreads::Context context, const BlockMapState& map,
                                            StripeRange range) {
  std::vector<TaggedBlock> blocks;
  for (uint32_t offset = range.begin_offset; offset < range.end_offset;) {
    const Result<StripeSummary> summary =
        co_await context.array.read_stripe_summary(range.segment_id, offset);
    if (!summary) co_return forward_error(summary);
    std::ranges::copy(list_stored_blocks(summary->blocks), std::back_inserter(blocks));
    offset = summary->next_offset;
  }
  const BufferedTree locations(context.pages, kLocationTree, map.location_tree);
  const BufferedTree dead_blocks(context.pages, kDeadBlockTree, map.dead_block_tree);
  const LivenessSources sources{map, locations, dead_blocks, context.pages.get_slicer()};
  const Task<LoadedFragments> fragment_load =
      load_unmarked_fragments(dead_blocks, context.array, extract_fragments(blocks));
  Status status;
  blocks = co_await select_live_data(sources, std::move(blocks), status);
  if (!status) co_return forward_error(status);
  Result<LoadedBlocks> loaded = co_await load_blocks(context.array, std::move(blocks));
  LoadedFragments fragments = co_await fragment_load;
  if (!fragments.read_status) co_return forward_error(fragments.read_status);
  if (loaded) loaded->fragments = std::move(fragments);
  co_return loaded;
}

}  // namespace

bool VictimPrefetcher::prefetch_range(StripeRange range, uint64_t expected_live_blocks,
                                      std::shared_ptr<const ReadView> view) {
  const BlockAddress address = make_block_address(range.segment_id, range.begin_offset);
  if (loads_.contains(address)) return true;
  if (block_count_ >= kMaxPrefetchedBlocks) return false;
  const uint64_t load_id = ++last_load_id_;
  loads_[address] = {load_id, expected_live_blocks};
  block_count_ += expected_live_blocks;
  threads_.start_job<Result<LoadedBlocks>>(
      [range, view = std::move(view)](MapThreads::Context context) {
        return load_live_blocks(context, view->map, range);
      },
      [this, address, load_id](Result<LoadedBlocks> loaded) {
        const auto entry = loads_.find(address);
        if (entry == loads_.end() || entry->second.load_id != load_id || !loaded) return;
        const uint64_t block_count =
            loaded->blocks.size() + (loaded->fragments.contents->size() / kBlockSize);
        block_count_ += block_count;
        block_count_ -= std::exchange(entry->second.block_count, block_count);
        entry->second.result = std::move(*loaded);
      });
  return true;
}

std::optional<LoadedBlocks> VictimPrefetcher::take_blocks(StripeRange range) {
  const auto load = loads_.find(make_block_address(range.segment_id, range.begin_offset));
  if (load == loads_.end()) return std::nullopt;
  std::optional<LoadedBlocks> result = std::move(load->second.result);
  remove_load(load);
  if (result) record_probe("store.prefetched_victim_used");
  return result;
}

bool VictimPrefetcher::has_segment(SegmentId segment_id) const {
  const auto load = loads_.lower_bound(make_block_address(segment_id, 0));
  return load != loads_.end() && get_segment_id(load->first) == segment_id;
}

void VictimPrefetcher::handle_commit(const SegmentLog& log) {
  for (auto load = loads_.begin(); load != loads_.end();) {
    const bool is_usable =
        load->second.result && log.get_segments().contains(get_segment_id(load->first));
    load = is_usable ? std::next(load) : remove_load(load);
  }
}

VictimPrefetcher::LoadMap::iterator VictimPrefetcher::remove_load(LoadMap::iterator load) {
  block_count_ -= load->second.block_count;
  return loads_.erase(load);
}

}  // namespace pairstore
