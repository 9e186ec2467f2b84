#pragma once

#include <mutex>

#include "base/bytes.h"

namespace pairstore::stripes {

// Reuses the buffers of stripes. An encoder may release one, also after this object's lifetime.
class StripeMemory {
 public:
  // The buffer has at least size bytes, with unspecified contents.
  std::shared_ptr<Bytes> acquire_buffer(size_t size) {
    std::unique_ptr<Bytes> buffer = take_free_buffer();
    buffer->resize(std::max(buffer->size(), size));
    return {buffer.release(), [free_list = free_list_](Bytes* released) {
              const std::scoped_lock lock(free_list->mutex);
              free_list->buffers.emplace_back(released);
            }};
  }

 private:
  struct FreeList {
    std::mutex mutex;
    std::vector<std::unique_ptr<Bytes>> buffers;
  };

  std::unique_ptr<Bytes> take_free_buffer() {
    const std::scoped_lock lock(free_list_->mutex);
    if (free_list_->buffers.empty()) return std::make_unique<Bytes>();
    std::unique_ptr<Bytes> buffer = std::move(free_list_->buffers.back());
    free_list_->buffers.pop_back();
    return buffer;
  }

  std::shared_ptr<FreeList> free_list_ = std::make_shared<FreeList>();
};

}  // namespace pairstore::stripes
