#include "runtime/linux/buffer_pool.h"

#include <algorithm>
#include <new>

#include "base/error.h"
#include "base/types.h"

namespace pairstore {
namespace {

constexpr size_t kMaxFreeBytes = 64 * kMiB;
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

void BufferPool::release_buffer(std::byte* data, size_t capacity) {
  if (arena_ == nullptr && free_bytes_ + capacity > kMaxFreeBytes) {
    ::operator delete(data, kAlignment);
    return;
  }
  free_lists_[std::countr_zero(capacity)].push_back(data);
  free_bytes_ += capacity;
}

MutableByteSpan ByteQueue::prepare_bytes(size_t length) {
  const size_t size = get_size();
  if (!buffer_) buffer_ = pool_.acquire_buffer(std::max(length, std::exchange(peak_size_, 0)));
  peak_size_ = std::max(peak_size_, size + length);
  if (begin_ > size * kCompactionRatio) {
    std::memcpy(buffer_.get(), buffer_.get() + std::exchange(begin_, 0), size);
  }
  if (begin_ + size + length > buffer_.get_deleter().capacity) {
    auto larger_buffer = pool_.acquire_buffer(size + (size / kCompactionRatio) + length);
    std::memcpy(larger_buffer.get(), buffer_.get() + std::exchange(begin_, 0), size);
    buffer_ = std::move(larger_buffer);
  }
  end_ = begin_ + size;
  return {buffer_.get() + end_, length};
}

void ByteQueue::commit_bytes(size_t length) {
  end_ += length;
  release_if_empty();
}

void ByteQueue::append_bytes(ByteSpan bytes) {
  if (bytes.empty()) return;
  std::memcpy(prepare_bytes(bytes.size()).data(), bytes.data(), bytes.size());
  commit_bytes(bytes.size());
}

void ByteQueue::consume_bytes(size_t length) {
  PAIRSTORE_CHECK(length <= get_size());
  begin_ += length;
  release_if_empty();
}

void ByteQueue::release_if_empty() {
  if (begin_ != end_) return;
  buffer_.reset();
  begin_ = end_ = 0;
}

}  // namespace pairstore
