#pragma once

#include "store/stripes/array_replica.h"

namespace pairstore::stripes {

// Makes the layouts that an array's replicas share. It numbers the versions of each descriptor, so
// that a replica reads only those that have changed.
class LayoutPublisher {
 public:
  explicit LayoutPublisher(const SegmentArray& array) : array_(array) {}

  // Returns the array's present layout, which is the previous result if nothing has changed.
  const std::shared_ptr<const ArrayLayout>& refresh_layout();
  // Call after each flush, and when the state of a disk changes.
  void mark_outdated() { is_outdated_ = true; }
  // Returns a layout that covers every flushed block.
  const std::shared_ptr<const ArrayLayout>& get_layout() {
    return is_outdated_ ? refresh_layout() : layout_;
  }

 private:
  const SegmentArray& array_;
  std::shared_ptr<const ArrayLayout> layout_ = std::make_shared<ArrayLayout>();
  uint64_t last_version_ = 0;
  bool is_outdated_ = true;
};

}  // namespace pairstore::stripes
