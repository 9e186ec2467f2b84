#pragma once

#include <absl/container/inlined_vector.h>

#include "base/bytes.h"
#include "base/types.h"

namespace pairstore {

// A byte sequence that grows without copying, and that one thread can pass to another.
class ChunkList {
 public:
  using Parts = absl::InlinedVector<ByteSpan, 8>;

  ChunkList() = default;
  ChunkList(ChunkList&& other) noexcept
      : chunks_(std::exchange(other.chunks_, {})), size_(std::exchange(other.size_, 0)) {}
  ChunkList& operator=(ChunkList&& other) noexcept {
    chunks_ = std::exchange(other.chunks_, {});
    size_ = std::exchange(other.size_, 0);
    return *this;
  }
  ~ChunkList() = default;

  [[nodiscard]] size_t get_size() const { return size_; }

  [[nodiscard]] Parts get_parts() const {
    Parts parts;
    for (const Chunk& chunk : chunks_) parts.push_back(chunk.buffer.get_bytes().first(chunk.size));
    return parts;
  }

  // Copies bytes into one chunk. A new chunk has at least min_capacity bytes.
  void append_bytes(ByteSpan bytes, size_t min_capacity = 0) {
    if (bytes.empty()) return;
    if (chunks_.empty() || chunks_.back().get_free_bytes().size() < bytes.size()) {
      chunks_.push_back({UninitializedBytes(std::max(bytes.size(), min_capacity))});
    }
    copy_into(chunks_.back().get_free_bytes(), bytes);
    chunks_.back().size += bytes.size();
    size_ += bytes.size();
  }

  void append_list(ChunkList other) {
    std::ranges::move(other.chunks_, std::back_inserter(chunks_));
    size_ += other.size_;
  }

 private:
  struct Chunk {
    [[nodiscard]] MutableByteSpan get_free_bytes() const {
      return buffer.get_bytes().subspan(size);
    }

    UninitializedBytes buffer;
    size_t size = 0;
  };

  absl::InlinedVector<Chunk, 2> chunks_;
  size_t size_ = 0;
};

}  // namespace pairstore
