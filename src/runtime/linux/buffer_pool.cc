#include "runtime/linux/buffer_pool.h"

#include <algorithm>
#include <new>

#include "base/error.h"
#include "base/types.h"

namespace pairstore {
namespace {

constexpr size_t kMaxFreeBytes = 64 * kMiB;
constexpr size_t kHeavyUseBytes = 64 * kMiB;
// Under heavy use, a queue that fills less than this fraction of its buffer moves to a smaller one.
constexpr size_t kShrinkDivisor = 4;
// A queue that starts with a block gets room for an iteration's batch. It then need not grow, and
// all such queues reuse the same few cached buffers.
constexpr size_t kBatchCapacity = 256 * kKiB;
constexpr std::align_val_t kAlignment{kBlockSize};
// Moving the queued bytes to the front costs at most 1/kCompactionRatio copies per consumed byte.
constexpr size_t kCompactionRatio = 4;

}  // namespace

BufferPool::~BufferPool() {
  if (arena_ != nullptr) return;
  for (const auto& free_list : free_lists_) {
    for (std::byte* data : free_list) ::operator delete(data, kAlignment);
  }
}

BufferPool::Buffer BufferPool::acquire_buffer(size_t min_capacity) {
  const size_t capacity = std::bit_ceil(std::max(min_capacity, kBlockSize));
  used_bytes_ += capacity;
  const Releaser releaser{this, capacity};
  auto& free_list = free_lists_[std::countr_zero(capacity)];
  if (free_list.empty()) {
    if (arena_ != nullptr) return {arena_->allocate_bytes(capacity), releaser};
    return {static_cast<std::byte*>(::operator new(capacity, kAlignment)), releaser};
  }
  Buffer buffer(free_list.back(), releaser);
  free_list.pop_back();
  free_bytes_ -= capacity;
  return buffer;
}

bool BufferPool::is_heavily_used() const { return used_bytes_ > kHeavyUseBytes; }

void BufferPool::release_buffer(std::byte* data, size_t capacity) {
  used_bytes_ -= capacity;
  if (arena_ == nullptr && free_bytes_ + capacity > kMaxFreeBytes) {
    ::operator delete(data, kAlignment);
    return;
  }
  free_lists_[std::countr_zero(capacity)].push_back(data);
  free_bytes_ += capacity;
}

MutableByteSpan ByteQueue::prepare_bytes(size_t length) {
  const size_t size = get_size();
  if (!buffer_) {
    const bool expects_batch = length >= kBlockSize && !pool_.is_heavily_used();
    buffer_ = pool_.acquire_buffer(
        std::max({length, std::exchange(peak_size_, 0), expects_batch ? kBatchCapacity : 0}));
  }
  peak_size_ = std::max(peak_size_, size + length);
  if (begin_ > size * kCompactionRatio) {
    std::memcpy(buffer_.get(), buffer_.get() + std::exchange(begin_, 0), size);
  }
  if (begin_ + size + length > buffer_.get_deleter().capacity) {
    move_to_new_buffer(size + (size / kCompactionRatio) + length);
  }
  end_ = begin_ + size;
  return {buffer_.get() + end_, length};
}

void ByteQueue::commit_bytes(size_t length) {
  end_ += length;
  if (get_size() == 0) release_unused_space();
}

void ByteQueue::append_bytes(ByteSpan bytes) {
  if (bytes.empty()) return;
  std::memcpy(prepare_bytes(bytes.size()).data(), bytes.data(), bytes.size());
  commit_bytes(bytes.size());
}

void ByteQueue::consume_bytes(size_t length) {
  PAIRSTORE_CHECK(length <= get_size());
  begin_ += length;
  release_unused_space();
}

void ByteQueue::release_unused_space() {
  const size_t size = get_size();
  if (size == 0) {
    buffer_.reset();
    begin_ = end_ = 0;
  } else if (std::max(size, size_t{kBlockSize}) * kShrinkDivisor <=
                 buffer_.get_deleter().capacity &&
             pool_.is_heavily_used()) {
    move_to_new_buffer(size);
    peak_size_ = size;
  }
}

void ByteQueue::move_to_new_buffer(size_t min_capacity) {
  const size_t size = get_size();
  auto buffer = pool_.acquire_buffer(min_capacity);
  std::memcpy(buffer.get(), buffer_.get() + std::exchange(begin_, 0), size);
  buffer_ = std::move(buffer);
  end_ = size;
}

}  // namespace pairstore
