#include "store/stripes/array_replica.h"

namespace pairstore::stripes {

ArrayReplica::ArrayReplica(Clock& clock, DiskArray& disks)
    : clock_(clock),
      disk_array_(disks),
      reader_(clock, segments_, BlockReader::Recovery::kFailFast) {}

void ArrayReplica::set_layout(const ArrayLayout& layout) {
  for (size_t index = 0; index < layout.disk_addresses.size(); ++index) {
    if (index == disks_.size()) {
      const DiskAddress address = layout.disk_addresses[index];
      disks_.emplace_back(new Disk{.queue = {clock_, disk_array_, address}, .address = address});
    }
    disks_[index]->state.is_available = layout.usable_disks[index];
  }

  auto known = versions_.begin();
  for (size_t index = 0; index < layout.versions.size(); ++index) {
    const SegmentVersion& current = layout.versions[index];
    for (; known != versions_.end() && known->segment_id < current.segment_id; ++known) {
      segments_.erase(known->segment_id);
    }
    const SegmentDescriptor& descriptor = layout.segments[index].second;
    if (known == versions_.end() || known->segment_id != current.segment_id) {
      segments_.emplace_hint(
          segments_.end(), current.segment_id,
          make_segment(current.segment_id, descriptor, layout.rows_per_extent, disks_, codes_));
    } else if (*known++ != current) {
      static_cast<SegmentDescriptor&>(*segments_.at(current.segment_id)) = descriptor;
    }
  }
  for (; known != versions_.end(); ++known) segments_.erase(known->segment_id);
  versions_ = layout.versions;
}

Task<Result<StripeSummary>> ArrayReplica::read_stripe_summary(SegmentId segment_id,
                                                              uint32_t offset) {
  const auto entry = segments_.find(segment_id);
  if (entry == segments_.end() ||
      offset >= entry->second->row_count * entry->second->data_column_count) {
    co_return make_error(ErrorCode::kNotFound, "the layout lacks offset {} of segment {}", offset,
                         segment_id);
  }
  co_return co_await reader_.read_stripe_summary(entry->second, offset);
}

}  // namespace pairstore::stripes
