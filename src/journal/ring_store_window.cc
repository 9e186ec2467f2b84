#include "journal/ring_store_window.h"

#include <mutex>

#include "base/streaming_copy.h"

namespace pairstore {

bool RingStoreWindow::close() {
  const std::unique_lock lock(mutex_);
  limit_offset_ = 0;
  return last_store_offset_ != 0 && last_store_offset_ >= begin_offset_;
}

bool RingStoreWindow::try_store_bytes(uint64_t offset, ByteSpan bytes) {
  const std::shared_lock lock(mutex_);
  const uint64_t limit_offset = limit_offset_;
  const MutableByteSpan destination = memory_.subspan(offset % memory_.size());
  if (offset < begin_offset_ || offset >= limit_offset ||
      bytes.size() > std::min(limit_offset - offset, destination.size())) {
    return false;
  }
  uint64_t last_offset = last_store_offset_;
  while (last_offset < offset && !last_store_offset_.compare_exchange_weak(last_offset, offset)) {
  }
  copy_bypassing_caches(destination, bytes);
  return true;
}

}  // namespace pairstore
