#pragma once

#include <absl/container/inlined_vector.h>

#include "base/bytes.h"
#include "base/types.h"

namespace pairstore {

// Received bytes on their way from an I/O thread to an event loop.
class InputChunk {
 public:
  explicit InputChunk(ByteSpan bytes)
      : begin_(std::min(bytes.size(), kMaxHeadroomSize)), buffer_(begin_ + bytes.size()) {
    copy_into(buffer_.get_bytes().subspan(begin_), bytes);
  }

  [[nodiscard]] ByteSpan get_bytes() const { return buffer_.get_bytes().subspan(begin_); }

  // Joins the start of a frame with its rest, which then needs no copy. Returns false if it is too
  // long.
  bool try_prepend_bytes(ByteSpan bytes) {
    if (bytes.size() > begin_) return false;
    begin_ -= bytes.size();
    copy_into(buffer_.get_bytes().subspan(begin_), bytes);
    return true;
  }

 private:
  static constexpr size_t kMaxHeadroomSize = 32 * kKiB;

  size_t begin_;
  UninitializedBytes buffer_;
};

using InputChunks = absl::InlinedVector<InputChunk, 2>;

}  // namespace pairstore
