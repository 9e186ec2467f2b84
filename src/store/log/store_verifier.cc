#include "store/log/store_verifier.h"

#include <absl/hash/hash.h>

#include <map>
#include <ranges>

#include "store/map/fragment_reads.h"

namespace pairstore {
namespace {

constexpr size_t kEntriesPerScan = 256;
constexpr size_t kMaxDefectCount = 1000;

// Compares two sets that are enumerated in different orders, in constant memory.
struct SetDigest {
  uint64_t count = 0;
  uint64_t hash_sum = 0;

  bool operator==(const SetDigest&) const = default;

  void add_entry(const TreeEntry& entry) {
    ++count;
    hash_sum += absl::HashOf(view_as_text(view_struct_bytes(entry)));
  }
};

class StoreVerifier {
 public:
  StoreVerifier(PageStore& pages, const Checkpoint& checkpoint)
      : array_(pages.get_log().get_array()),
        segments_(pages.get_log().get_segments()),
        checkpoint_(checkpoint),
        map_(checkpoint.map),
        owners_(pages, kOwnershipTree, map_.ownership_tree),
        locations_(pages, kLocationTree, map_.location_tree),
        dead_blocks_(pages, kDeadBlockTree, map_.dead_block_tree) {}

  Task<std::vector<std::string>> find_defects() {
    // First, because the reads of the other steps repair what they can.
    for (const auto& [segment_id, usage] : segments_) {
      const std::vector<std::string> defects = co_await array_.verify_segment(segment_id);
      for (const std::string& defect : defects) add_defect(defect);
    }
    const std::array steps{&StoreVerifier::verify_ownership, &StoreVerifier::verify_locations,
                           &StoreVerifier::verify_segment_usage};
    for (const auto step : steps) {
      const Status status = co_await (this->*step)();
      if (!status) add_defect(fmt::format("metadata is unreadable: {}", status.error().message));
    }
    co_return std::move(defects_);
  }

 private:
  struct FamilyCounts {
    uint64_t used_blocks = 0;
    uint64_t located_bytes = 0;
    std::map<LayerId, uint64_t> entry_counts;
    std::map<size_t, int64_t> mapped_block_steps;  // See ChunkOwnership::CountStep.
  };

  void add_defect(std::string defect) {
    if (defects_.size() < kMaxDefectCount) defects_.push_back(std::move(defect));
  }

  void compare_counts(std::string_view name, uint64_t recorded, uint64_t counted) {
    if (recorded == counted) return;
    add_defect(
        fmt::format("{}: the manifest records {}, but there are {}", name, recorded, counted));
  }

  // Returns the next entries of range and removes them from it.
  static Task<Result<EntryVector>> scan_next(const BufferedTree& tree, KeyRange& range) {
    Result<EntryVector> entries = co_await tree.scan(range, kEntriesPerScan);
    if (entries) range.begin = entries->empty() ? range.end : entries->back().key.get_group_end();
    co_return entries;
  }

  Task<Status> verify_ownership() {
    for (KeyRange range; range.begin < range.end;) {
      const Result<EntryVector> scanned = co_await scan_next(owners_, range);
      if (!scanned) co_return forward_error(scanned);
      for (EntrySpan entries = *scanned; !entries.empty();)
        count_chunk(consume_chunk_entries(entries));
    }
    if (std::ranges::none_of(std::views::values(map_.purges), &FamilyPurge::counts_blocks)) {
      compare_counts("used blocks", map_.used_blocks, owned_keys_.count);
    }
    for (const TreeKey key : map_.partial_blocks.retained_keys) {
      if (!is_purged(key)) owned_keys_.add_entry({key});
    }
    for (const auto& [family_id, family] : map_.families) verify_family(family_id, *family);
    co_return Status();
  }

  void verify_family(FamilyId family_id, const VolumeFamily& family) {
    FamilyCounts& counts = family_counts_[family_id];
    for (const LayerId layer_id : family.get_layers().list_ids()) {
      compare_counts(fmt::format("entries of layer {} in family {}", layer_id, family_id),
                     family.get_layer(layer_id).entry_count, counts.entry_counts[layer_id]);
    }
    compare_counts(fmt::format("used blocks of family {}", family_id),
                   family.get_used_blocks().value_or(counts.used_blocks), counts.used_blocks);
    if (family.needs_recount()) return;
    int64_t mapped_blocks = 0;
    for (size_t index = 0; index < family.get_volume_layers().size(); ++index) {
      const Layer& layer = family.get_layer(family.get_volume_layers()[index]);
      mapped_blocks += counts.mapped_block_steps[index];
      compare_counts(fmt::format("blocks of volume {}", layer.volume_id), layer.mapped_blocks,
                     mapped_blocks);
    }
  }

  // The entries of a deleted family remain during its purge, and in detached subtrees.
  [[nodiscard]] bool is_purged(TreeKey key) const {
    const FamilyId family_id = get_key_chunk(key).family_id;
    const KeyRange keys{key, key.get_successor()};
    return !map_.families.contains(family_id) &&
           (map_.purges.contains(family_id) || map_.ownership_tree.find_detach_serial(keys) != 0 ||
            map_.location_tree.find_detach_serial(keys) != 0);
  }

  void count_chunk(EntrySpan entries) {
    const ChunkId chunk = get_key_chunk(entries.front().key);
    if (is_purged(entries.front().key)) return;
    const auto found = map_.families.find(chunk.family_id);
    if (found == map_.families.end() || !std::ranges::all_of(entries, [&](const TreeEntry& entry) {
          return found->second->get_layers().contains(get_ownership_layer_id(entry.key));
        })) {
      add_defect(fmt::format("chunk {} of family {} has an unknown layer", chunk.chunk_index,
                             chunk.family_id));
      return;
    }
    const VolumeFamily& family = *found->second;
    ChunkOwnership ownership(family, entries);
    const OwnedBlocksList versions = ownership.get_all_versions();
    FamilyCounts& counts = family_counts_[chunk.family_id];
    counts.used_blocks += count_data_blocks(versions);
    for (const OwnedBlocks& blocks : versions) {
      ++counts.entry_counts[blocks.layer_id];
      if (blocks.slot == kHoleSlot) continue;
      for_each_bit(blocks.mask, [&](uint32_t bit_index) {
        owned_keys_.add_entry({chunk.get_location_key(blocks.slot, bit_index)});
      });
    }
    std::vector<ChunkOwnership::CountStep> steps;
    ownership.append_count_steps(1, steps);
    for (const auto& step : steps) counts.mapped_block_steps[step.volume_index] += step.block_count;
    ownership.update({});
    // Sweeps skip a detached page, and its reattachment starts another one.
    const bool awaits_sweep = family.get_sweep() || family.needs_recount() ||
                              map_.ownership_tree.find_detach_serial(chunk.get_key_range()) != 0;
    if (!awaits_sweep &&
        count_data_blocks(ownership.get_all_versions()) != count_data_blocks(versions)) {
      add_defect(fmt::format("chunk {} of family {} has blocks that no volume reads",
                             chunk.chunk_index, chunk.family_id));
    }
  }

  Task<Status> verify_locations() {
    SetDigest located_keys;
    for (KeyRange range; range.begin < range.end;) {
      Result<EntryVector> entries = co_await scan_next(locations_, range);
      if (!entries) co_return forward_error(entries);
      std::erase_if(*entries, [this](const TreeEntry& entry) { return is_purged(entry.key); });
      for (const TreeEntry& entry : *entries) located_keys.add_entry({entry.key});
      co_await verify_data(*entries);
    }
    for (const auto& [key, block] : map_.partial_blocks.blocks) {
      if (block.lost_sectors != 0 && !map_.partial_blocks.retained_keys.contains(key)) {
        add_lost_block(key);
      }
    }
    if (located_keys != owned_keys_) {
      add_defect(fmt::format("the {} location entries differ from the {} owned blocks",
                             located_keys.count, owned_keys_.count));
    }
    co_return Status();
  }

  // Without the pool's key, only the cells and the header of a fragment can be verified.
  Task<bool> try_read_data(EntrySpan entries) {
    std::vector<BlockPointer> blocks;
    std::vector<BlockPointer> fragments;
    for (const TreeEntry& entry : entries) {
      const BlockPointer pointer = entry.get_pointer();
      if (has_lost_sectors(entry) || !segments_.contains(get_segment_id(get_cell_address(pointer))))
        co_return false;
      (is_fragment(pointer) ? fragments : blocks).push_back(pointer);
    }
    Result<Bytes> contents = co_await read_block_list(array_, std::move(blocks));
    if (contents) contents = co_await read_fragments(array_, std::move(fragments));
    if (!contents) co_return false;
    ByteSpan rest = *contents;
    for (const TreeEntry& entry : entries) {
      if (!is_fragment(entry.get_pointer())) continue;
      if (get_fragment_key(rest) != entry.key) co_return false;
      rest = rest.subspan(get_stored_size(entry.get_pointer()));
    }
    co_return true;
  }

  Task<> verify_data(EntrySpan entries) {
    const bool is_readable = co_await try_read_data(entries);
    if (is_readable) co_return;
    if (entries.size() > 1) {
      co_await verify_data(entries.first(entries.size() / 2));
      co_await verify_data(entries.subspan(entries.size() / 2));
      co_return;
    }
    add_lost_block(entries.front().key);
  }

  void add_lost_block(TreeKey key) {
    const auto found = map_.families.find(get_key_chunk(key).family_id);
    if (found == map_.families.end()) return;
    VolumeId volume_id = UINT32_MAX;
    for (const LayerId layer_id : found->second->get_volume_layers()) {
      volume_id = std::min(volume_id, found->second->get_layer(layer_id).volume_id);
    }
    if (volume_id == UINT32_MAX) return;  // Deleted, and not swept yet.
    add_defect(fmt::format("the block at offset {} of volume ID {}, or of a copy of it, is lost",
                           get_location_block_index(key) * kBlockSize, volume_id));
  }

  void add_reference(TreeEntry entry) {
    const BlockPointer pointer = decode_location(entry).pointer;
    const SegmentId segment_id = get_segment_id(get_cell_address(pointer));
    if (is_fragment(pointer)) {
      entry.key = {};  // The stripe's header lacks it.
      ++fragment_usages_[segment_id].fragment_count;
      fragment_usages_[segment_id].granule_count += decode_fragment(pointer).granule_count;
    }
    references_[segment_id].add_entry(entry);
  }

  void verify_live_counts(SegmentId segment_id, const SegmentUsage& usage) {
    const FragmentUsage counted = fragment_usages_[segment_id];
    const FragmentUsage recorded = usage.fragments.value_or(FragmentUsage());
    compare_counts(
        fmt::format("live blocks of segment {}", segment_id), usage.live_blocks,
        references_[segment_id].count - counted.fragment_count + counted.get_cell_count());
    compare_counts(fmt::format("live fragments of segment {}", segment_id), recorded.fragment_count,
                   counted.fragment_count);
    compare_counts(fmt::format("live granules of segment {}", segment_id), recorded.granule_count,
                   counted.granule_count);
  }

  void verify_compressed_sizes() {
    uint64_t saved_bytes = 0;
    for (const auto& [family_id, family] : map_.families) {
      const uint64_t located_bytes = family_counts_[family_id].located_bytes;
      compare_counts(fmt::format("stored bytes of family {}", family_id),
                     family->get_located_bytes().value_or(located_bytes), located_bytes);
      saved_bytes += family->get_size().get_saved_bytes();
    }
    compare_counts("bytes that compression saves", map_.saved_bytes, saved_bytes);
  }

  // Includes the location entries that newer ones hide, whose blocks are not freed yet.
  Task<Status> count_references(const BufferedTree& tree) {
    const BufferedTree::PageVisitor visitor = [&](BlockAddress address, const TreePage& page) {
      add_reference({.value = address});
      if (&tree != &locations_) return;
      for (const TreeEntry& entry : page.get_entries()) {
        if (entry.is_tombstone()) continue;
        family_counts_[get_key_chunk(entry.key).family_id].located_bytes +=
            get_stored_size(entry.get_pointer());
        if (entry.get_pointer() != kDestroyedBlock) add_reference(entry);
      }
    };
    co_return co_await tree.visit_pages(visitor);
  }

  Task<Status> verify_segment_usage() {
    const auto add_blob = [this](const Blob& blob) {
      for (const BlockPointer& pointer : blob.list_all_pointers())
        add_reference({.value = pointer.address});
    };
    add_blob(checkpoint_.manifest);
    std::ranges::for_each(list_blobs(checkpoint_.metadata_runs), add_blob);
    std::ranges::for_each(list_blobs(checkpoint_.family_runs), add_blob);
    Status status = co_await count_references(owners_);
    if (status) status = co_await count_references(locations_);
    if (status) status = co_await count_references(dead_blocks_);
    if (status) verify_compressed_sizes();
    for (const auto& [segment_id, usage] : segments_) {
      if (!status) break;
      verify_live_counts(segment_id, usage);
      if (usage.holds_data()) status = co_await verify_dead_marks(segment_id, usage.end_offset);
    }
    co_return status;
  }

  // Garbage collection relies on this: the unmarked blocks are exactly the referenced ones.
  Task<Status> verify_dead_marks(SegmentId segment_id, uint32_t end_offset) {
    const KeyRange keys = get_dead_block_keys(segment_id);
    const Result<EntryVector> dead_masks = co_await dead_blocks_.scan(keys);
    if (!dead_masks) co_return forward_error(dead_masks);
    SetDigest unmarked;
    for (uint32_t offset = 0; offset < end_offset;) {
      const Result<StripeSummary> summary = co_await array_.read_stripe_summary(segment_id, offset);
      if (!summary) co_return forward_error(summary);
      for (const TaggedBlock& block : list_stored_blocks(summary->blocks)) {
        if (is_marked_dead(*dead_masks, block.pointer)) continue;
        unmarked.add_entry(make_location_entry(block));
      }
      offset = summary->next_offset;
    }
    if (unmarked != references_[segment_id]) {
      add_defect(fmt::format("the {} unmarked blocks of segment {} differ from the {} mapped ones",
                             unmarked.count, segment_id, references_[segment_id].count));
    }
    co_return Status();
  }

  SegmentArray& array_;
  const SegmentTable& segments_;
  const Checkpoint& checkpoint_;
  const BlockMapState& map_;
  const BufferedTree owners_;
  const BufferedTree locations_;
  const BufferedTree dead_blocks_;
  SetDigest owned_keys_;
  std::map<FamilyId, FamilyCounts> family_counts_;
  std::map<SegmentId, SetDigest> references_;
  std::map<SegmentId, FragmentUsage> fragment_usages_;
  std::vector<std::string> defects_;
};

}  // namespace

Task<std::vector<std::string>> verify_checkpoint(PageStore& pages, const Checkpoint& checkpoint) {
  StoreVerifier verifier(pages, checkpoint);
  co_return co_await verifier.find_defects();
}

}  // namespace pairstore
