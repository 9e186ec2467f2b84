#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "runtime/condition.h"
#include "store/map/block_lookup.h"
#include "store/map/fragment_reads.h"

namespace pairstore {

// What may be unreadable. Each manifest stores it, so that the next owner knows the same losses.
struct DamageSuspects {
  absl::btree_map<TreeKey, BlockMask> blocks;  // By chunk key. Any version of them.
  IntervalSet addresses;        // Of lost rows, until a scan of the map has found their blocks.
  bool needs_map_scan = false;  // For those blocks, for unreadable pages and for kDestroyedBlock.
  bool has_overflowed = false;  // A block did not fit into `blocks`.
};

// Keeps the LossReport current. It changes nothing on the disks: it reads the suspects again and
// again, and forgets each one that no volume fails to read, whether it has returned or has been
// overwritten. A cached map page can hide a loss until the next takeover, so it also finds the
// cached pages of lost rows, and keeps them in memory until a checkpoint has written them again.
class LossMonitor {
 public:
  struct Dependencies {
    StoreEnvironment& environment;
    PageStore& pages;
    // Returns the last confirmed map. Holding it delays the next checkpoint.
    std::function<std::shared_ptr<const BlockMapState>()> get_map;
    // Something that a checkpoint could not read is readable now, or is no longer needed.
    Callback<> on_recovery;
  };

  explicit LossMonitor(Dependencies dependencies);

  void start_tasks(DamageSuspects suspects);
  void add_suspect_blocks(FamilyId family_id, BlockInterval blocks);
  // The block stays a suspect at least until a survey of the next confirmed map.
  void add_transaction_suspect(TreeKey location_key);
  void add_suspect_addresses(BlockAddress begin, BlockAddress end);
  // Call for each confirmed transaction, with the part of list_unprotected_pages() that it moved.
  void handle_confirmation(std::span<const TaggedBlock> rewritten_pages);

  // Returns up to max_count map pages that are in lost rows, and perhaps exist only in memory.
  [[nodiscard]] std::vector<TaggedBlock> list_unprotected_pages(size_t max_count) const;
  [[nodiscard]] bool has_unprotected_pages() const { return !unprotected_pages_.empty(); }
  [[nodiscard]] DamageSuspects get_suspects() const;
  [[nodiscard]] const absl::btree_map<TreeKey, BlockMask>& get_suspect_blocks() const {
    return suspects_.blocks;
  }
  [[nodiscard]] std::shared_ptr<const LossReport> get_report() const { return report_; }
  // True if the tree has detached pages that no survey has found to be lost.
  [[nodiscard]] bool may_reattach_ownership_pages(const BlockMapState& map) const {
    return map.ownership_tree.detached && surveyed_detach_count_ != map.ownership_tree.detach_count;
  }

 private:
  using MaskMap = absl::btree_map<TreeKey, BlockMask>;
  using SectorSets = std::map<std::pair<VolumeId, LostRange::Cause>, IntervalSet>;
  using ReadResults = absl::flat_hash_map<BlockAddress, bool>;

  // Keys below an attached page that is unreadable.
  struct PageGap {
    bool is_ownership_page;
    KeyRange range;
  };

  void add_suspect_mask(TreeKey chunk_key, BlockMask mask);
  void request_map_scan();
  [[nodiscard]] bool has_survey_work() const;
  [[nodiscard]] std::vector<KeyRange> list_gap_ranges() const;

  Task<> run_surveys();
  Task<> survey_page_gaps(SectorSets& losses);
  Task<> survey_key_range(KeyRange keys, SectorSets& losses);
  Task<> survey_blocks(SectorSets& losses);
  // Returns the blocks in mask of which at least one volume cannot read every sector.
  Task<BlockMask> survey_chunk(ChunkId chunk, BlockMask mask, SectorSets& losses);
  // Returns false if a sector of the block is lost.
  Task<bool> survey_block(const BlockMapState& map, BlockRange block, BlockPointer pointer,
                          ReadResults& read_results, SectorSets& losses);
  Task<bool> can_reattach_page();
  void publish_report(const SectorSets& losses);

  Task<> run_map_scans();
  Task<> retain_unprotected_pages(const IntervalSet& addresses);
  Task<> scan_tree(bool is_ownership_tree, const IntervalSet& addresses,
                   std::vector<PageGap>& gaps);

  Dependencies dependencies_;
  FragmentCodec codec_;
  DamageSuspects suspects_;
  MaskMap transaction_suspects_;
  MaskMap new_suspects_;  // Added during the current survey, which must not remove them.
  std::vector<PageGap> page_gaps_;
  absl::btree_map<BlockAddress, TaggedBlock> unprotected_pages_;  // The PageStore retains them.
  std::optional<IntervalSet> scanned_addresses_;                  // Present while a scan runs.
  // The ownership tree's detach_count at the last survey, if no page or block of that survey needed
  // an absent disk or had become readable.
  std::optional<uint32_t> surveyed_detach_count_;
  bool has_unavailable_block_ = false;  // In the current survey. It needs an absent disk.
  bool has_recovered_ = false;          // In the current survey.
  std::shared_ptr<const LossReport> report_ = std::make_shared<LossReport>();
  Condition condition_;
  Task<> survey_task_;
  Task<> scan_task_;
};

}  // namespace pairstore
