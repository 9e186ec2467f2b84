#pragma once

#include <absl/container/inlined_vector.h>

#include "base/bytes.h"
#include "base/types.h"

namespace pairstore {

// The bytes that an event loop passes to an I/O thread at once: copies, and shared buffers.
class OutputBatch {
 public:
  [[nodiscard]] size_t get_size() const { return size_; }
  [[nodiscard]] std::span<const ByteSpan> get_parts() const { return parts_; }

  void append_copy(ByteSpan bytes) {
    if (bytes.empty()) return;
    if (free_bytes_.size() < bytes.size()) {
      // Buffers grow with the copied bytes, so that a few headers take little memory.
      const size_t size =
          std::max(bytes.size(), std::clamp(copied_size_, kMinBufferSize, kMaxBufferSize));
      free_bytes_ = buffers_.emplace_back(size).get_bytes();
    }
    copy_into(free_bytes_, bytes);
    if (!parts_.empty() && std::to_address(parts_.back().end()) == free_bytes_.data() &&
        free_bytes_.data() != buffers_.back().get_bytes().data()) {
      parts_.back() = {parts_.back().data(), parts_.back().size() + bytes.size()};
    } else {
      parts_.emplace_back(free_bytes_.first(bytes.size()));
    }
    free_bytes_ = free_bytes_.subspan(bytes.size());
    size_ += bytes.size();
    copied_size_ += bytes.size();
  }

  // owner keeps bytes valid.
  void append_shared(ByteSpan bytes, std::shared_ptr<const void> owner) {
    parts_.push_back(bytes);
    owners_.push_back(std::move(owner));
    size_ += bytes.size();
  }

 private:
  static constexpr size_t kMinBufferSize = 512;
  static constexpr size_t kMaxBufferSize = 64 * kKiB;

  absl::InlinedVector<ByteSpan, 8> parts_;
  absl::InlinedVector<std::shared_ptr<const void>, 4> owners_;
  absl::InlinedVector<UninitializedBytes, 2> buffers_;
  MutableByteSpan free_bytes_;  // Of the last buffer.
  size_t size_ = 0;
  size_t copied_size_ = 0;
};

}  // namespace pairstore
