#pragma once

#include <deque>

#include "base/slot_pool.h"
#include "store/worker/read_executor.h"

namespace pairstore {

// On the pool's loop, keeps each checkpoint pinned while reads use it, and sends the loop's own
// reads of each iteration to the store's threads in turn. Destroy it only after those threads have
// stopped using its reads.
class ReadDispatcher {
 public:
  struct Callbacks {
    // The thread must return each read through handle_results().
    Callback<ReadBatch> send_batch;
    // No read uses the checkpoint any more.
    Callback<uint64_t /*checkpoint_number*/> unpin_checkpoint;
  };

  ReadDispatcher(Clock& clock, Callbacks callbacks);

  // Sends the waiting reads. Later ones use view, whose checkpoint the caller has pinned.
  void switch_view(std::shared_ptr<const ReadView> view);
  // These implement the methods of Store and StoreReaders, and require a view.
  void start_read(StoreRead request);
  [[nodiscard]] const ReadView& get_view() const { return *views_.back().view; }
  void pin_view(const ReadView& view) { ++get_pinned_view(view).pin_count; }
  void unpin_view(const ReadView& view);

  void handle_results(const ReadBatch& batch);

 private:
  struct PinnedView {
    std::shared_ptr<const ReadView> view;
    size_t pin_count = 0;
  };

  PinnedView& get_pinned_view(const ReadView& view) {
    return views_[view.checkpoint_number - views_.front().view->checkpoint_number];
  }
  void send_waiting_reads();
  void finish_read(DispatchedRead& read);
  void unpin_unused_views();

  Callbacks callbacks_;
  std::deque<PinnedView> views_;  // Of consecutive checkpoints. New reads use the last one.
  SlotPool<DispatchedRead> reads_;
  ReadBatch waiting_reads_;
  std::unique_ptr<Timer> send_timer_;
  // Of the reads that have failed with kUnavailable. They pin no checkpoint.
  std::vector<Callback<>> delayed_completions_;
  std::unique_ptr<Timer> completion_timer_;
};

}  // namespace pairstore
