#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "base/bytes.h"

namespace pairstore {

class WorkerLoop;

// While it exists, a Stream::send() on this thread may pass the parts that lie within ranges to
// another thread without copying them. That thread holds owner until it has read them, and they
// must not change before. The layers between the caller and the Stream need not know of it.
class SharedSend {
 public:
  // ranges must outlive this object.
  SharedSend(std::span<const ByteSpan> ranges, std::shared_ptr<const void> owner)
      : ranges_(ranges), owner_(std::move(owner)), outer_(std::exchange(current, this)) {}
  SharedSend(ByteSpan bytes, std::shared_ptr<const void> owner)
      : SharedSend(std::span(&only_range_, 1), std::move(owner)) {
    only_range_ = bytes;
  }
  SharedSend(const SharedSend&) = delete;
  SharedSend& operator=(const SharedSend&) = delete;
  ~SharedSend() { current = outer_; }

  // Returns null if part must be copied.
  static const SharedSend* find_containing(ByteSpan part) {
    if (current == nullptr || part.empty()) return nullptr;
    const bool is_shared = std::ranges::any_of(current->ranges_, [part](ByteSpan range) {
      return std::less_equal()(range.data(), part.data()) &&
             std::less_equal()(std::to_address(part.end()), std::to_address(range.end()));
    });
    return is_shared ? current : nullptr;
  }

  [[nodiscard]] const std::shared_ptr<const void>& get_owner() const { return owner_; }
  // The thread that has written the bytes, and so sends them fastest. Null if it is unknown.
  [[nodiscard]] const WorkerLoop* get_producer() const { return producer_; }
  void set_producer(const WorkerLoop* producer) { producer_ = producer; }

 private:
  static inline thread_local const SharedSend* current = nullptr;

  ByteSpan only_range_;
  std::span<const ByteSpan> ranges_;
  std::shared_ptr<const void> owner_;
  const WorkerLoop* producer_ = nullptr;
  const SharedSend* outer_;
};

}  // namespace pairstore
