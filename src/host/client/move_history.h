#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

namespace pairstore {

// The moves that any of several clients of one volume has followed from their common first pool.
// A client that has not followed a move cannot otherwise tell that the move was reverted, and with
// it the writes of the others. Thread-safe.
class MoveHistory {
 public:
  [[nodiscard]] size_t get_move_count() const { return move_count_; }

  // Returns false if another client has followed a different move after its first `index` moves.
  // Requires index <= get_move_count().
  bool record_move(size_t index, uint64_t move_id) {
    const std::scoped_lock lock(mutex_);
    if (index == move_ids_.size()) move_ids_.push_back(move_id);
    move_count_ = move_ids_.size();
    return move_ids_[index] == move_id;
  }

 private:
  std::mutex mutex_;
  std::vector<uint64_t> move_ids_;
  std::atomic<size_t> move_count_ = 0;
};

}  // namespace pairstore
