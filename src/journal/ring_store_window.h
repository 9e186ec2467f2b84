#pragma once

#include <atomic>
#include <shared_mutex>

#include "base/bytes.h"

namespace pairstore {

// Lets other threads store disjoint ranges in the free part of a journal ring. It starts closed.
class RingStoreWindow {
 public:
  explicit RingStoreWindow(MutableByteSpan memory) : memory_(memory) {}

  // For the ring's loop. The range must be free, and limit_offset must not decrease while the
  // window is open.
  void open(uint64_t begin_offset, uint64_t limit_offset) {
    begin_offset_ = begin_offset;
    limit_offset_ = limit_offset;
  }
  // For the ring's loop. Waits for the running copies, and returns true if any store has been made
  // at or after begin_offset.
  bool close();

  // For any thread. Stores nothing if the bytes are not all in the window, or wrap.
  [[nodiscard]] bool try_store_bytes(uint64_t offset, ByteSpan bytes);

 private:
  MutableByteSpan memory_;
  std::shared_mutex mutex_;  // Shared by the copies.
  std::atomic<uint64_t> begin_offset_ = 0;
  std::atomic<uint64_t> limit_offset_ = 0;
  std::atomic<uint64_t> last_store_offset_ = 0;  // The highest at which a store has begun.
};

}  // namespace pairstore
