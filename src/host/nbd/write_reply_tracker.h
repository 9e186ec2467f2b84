#pragma once

#include <cstdint>

namespace pairstore::nbd {

// Tracks whether a client has read the replies to its writes. Until it has, it may resend a write
// that the pool has already applied.
class WriteReplyTracker {
 public:
  // Returns a positive write number.
  uint64_t add_write() {
    ++unanswered_count_;
    return ++last_write_number_;
  }

  // write_number is 0 for any other request. min_size_bytes is at most the size of the reply.
  void add_reply(uint64_t write_number, uint64_t min_size_bytes) {
    reply_bytes_ += min_size_bytes;
    if (write_number == 0) return;
    --unanswered_count_;
    last_write_reply_end_ = reply_bytes_;
    if (write_number > barrier_.write_number) return;
    --barrier_.unanswered_count;
    barrier_.reply_end = reply_bytes_;
  }

  void set_barrier() { barrier_ = {last_write_number_, unanswered_count_, last_write_reply_end_}; }

  // True if the client has read the reply to every write before the barrier. max_unread_bytes is at
  // least the size of the output that it has not read.
  bool confirm_barrier(uint64_t max_unread_bytes) {
    if (barrier_.unanswered_count == 0 && reply_bytes_ - barrier_.reply_end >= max_unread_bytes) {
      confirmed_write_number_ = barrier_.write_number;
    }
    return confirmed_write_number_ == barrier_.write_number;
  }

  [[nodiscard]] bool has_unanswered_write() const { return unanswered_count_ > 0; }
  [[nodiscard]] bool has_unconfirmed_write() const {
    return confirmed_write_number_ != last_write_number_;
  }

 private:
  struct Barrier {
    uint64_t write_number = 0;
    uint64_t unanswered_count = 0;
    uint64_t reply_end = 0;
  };

  uint64_t last_write_number_ = 0;
  uint64_t confirmed_write_number_ = 0;
  uint64_t unanswered_count_ = 0;
  uint64_t reply_bytes_ = 0;
  uint64_t last_write_reply_end_ = 0;  // reply_bytes_ after the last reply to a write.
  Barrier barrier_;
};

}  // namespace pairstore::nbd
