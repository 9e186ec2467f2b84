#include "manager/moves/allocation.h"

#include "protocol/host_protocol.h"
#include "runtime/condition.h"

namespace pairstore {

Task<Result<ChangeSet>> split_by_allocation(Clock& clock, PoolClient& client, VolumeId volume_id,
                                            const RangeSet& ranges) {
  ChangeSet changes{.is_disjoint = true};
  const auto& end_offsets = ranges.get_end_offsets();
  proto::AllocationMap map;
  uint64_t map_end = 0;
  int index = 0;  // Of the first extent that may end after offset.
  for (const auto& range : end_offsets) {
    for (uint64_t offset = range.first; offset < range.second;) {
      if (offset >= map_end) {
        map_end = offset + kMaxMapSize;
        map_end = std::min(map_end, std::prev(end_offsets.lower_bound(map_end))->second);
        Completion<Result<proto::AllocationMap>> completion;
        client.map_allocation(volume_id, offset, map_end - offset, completion.make_callback());
        Result<proto::AllocationMap> result = co_await completion;
        // Leaves the client's call stack, so that the caller may destroy the client.
        co_await sleep_for(clock, Duration::zero());
        if (!result) co_return forward_error(result);
        map = std::move(*result);
        index = 0;
      }
      const auto get_end = [&map](int extent_index) {
        return map.extents(extent_index).offset() + map.extents(extent_index).length();
      };
      while (index < map.extents_size() && get_end(index) <= offset) ++index;
      const uint64_t data_offset =
          index < map.extents_size() ? map.extents(index).offset() : map_end;
      const bool is_data = data_offset <= offset;
      const uint64_t end =
          std::min({is_data ? get_end(index) : data_offset, range.second, map_end});
      (is_data ? changes.written_ranges : changes.zeroed_ranges).add_range(offset, end);
      offset = end;
    }
  }
  co_return changes;
}

}  // namespace pairstore
