#pragma once

#include <deque>

#include "store/map/fragment.h"
#include "store/segments/time_slicer.h"

namespace pairstore {

// Packs fragments into the cells of one stream, in the order in which they are added. A fragment
// continues only within a column, so it fills whole stripes where it can: their columns are long.
class FragmentPacker {
 public:
  // Receives the location entry of each fragment that has been appended.
  using EntryHandler = std::function<void(const TreeEntry&)>;

  FragmentPacker(SegmentLog& log, TimeSlicer& slicer, LogStream stream, EntryHandler on_append)
      : log_(log), slicer_(slicer), stream_(stream), on_append_(std::move(on_append)) {}

  // owner keeps fragment valid. It is null if fragment outlives this object.
  void add_fragment(ByteSpan fragment, const std::shared_ptr<const void>& owner);
  // Both may run concurrently with each other and with add_fragment(). They fail with kNoSpace.
  Task<Status> append_full_stripes() { return append_fragments(/*needs_full_stripe=*/true); }
  Task<Status> append_all_fragments() { return append_fragments(/*needs_full_stripe=*/false); }

  [[nodiscard]] size_t get_pending_fragment_count() const { return fragments_.size(); }
  [[nodiscard]] uint64_t get_pending_cell_count() const {
    return divide_rounding_up(pending_bytes_, kCellPayloadSize);
  }

 private:
  struct PendingFragment {
    ByteSpan contents;
    std::shared_ptr<const void> owner;  // Null if it is that of a later one.
  };

  // cell_address is an index in the cells of one append.
  using PlacedFragments = std::vector<std::pair<TreeKey, Fragment>>;

  Task<Status> append_fragments(bool needs_full_stripe);
  Status append_cells(AppendRoom room);
  // Moves pending fragments to `cells`, which are zero, from first_index to end_index.
  void fill_column(MutableByteSpan cells, size_t first_index, size_t end_index,
                   PlacedFragments& placed);

  SegmentLog& log_;
  TimeSlicer& slicer_;
  LogStream stream_;
  EntryHandler on_append_;
  std::deque<PendingFragment> fragments_;
  uint64_t pending_bytes_ = 0;
  uint64_t appended_cell_count_ = 0;
};

}  // namespace pairstore
