#include "store/stripes/layout_publisher.h"

namespace pairstore::stripes {

const std::shared_ptr<const ArrayLayout>& LayoutPublisher::refresh_layout() {
  is_outdated_ = false;
  ArrayLayout layout = array_.get_layout();
  const ArrayLayout& previous = *layout_;
  layout.versions.reserve(layout.segments.size());
  size_t index = 0;
  for (const auto& segment : layout.segments) {
    while (index < previous.versions.size() &&
           previous.versions[index].segment_id < segment.first) {
      ++index;
    }
    const bool is_unchanged =
        index < previous.segments.size() && previous.segments[index] == segment;
    layout.versions.push_back(is_unchanged ? previous.versions[index]
                                           : SegmentVersion{segment.first, ++last_version_});
  }
  if (layout.versions != previous.versions || layout.usable_disks != previous.usable_disks ||
      layout.disk_addresses != previous.disk_addresses) {
    layout_ = std::make_shared<ArrayLayout>(std::move(layout));
  }
  return layout_;
}

}  // namespace pairstore::stripes
