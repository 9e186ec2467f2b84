#pragma once

#include <deque>

#include "store/worker/read_executor.h"

namespace pairstore {

// On the pool's loop, distributes the reads of each loop iteration among the store's threads, and
// keeps each read's checkpoint pinned until the read ends. Thread 0 is the worker, and the others
// are readers. Destroy it only after those threads have stopped using its reads.
class ReadDispatcher {
 public:
  struct Callbacks {
    // The thread must return each read through handle_results().
    Callback<size_t /*thread_index*/, ReadBatch> send_batch;
    // No read uses the checkpoint any more.
    Callback<uint64_t /*checkpoint_number*/> unpin_checkpoint;
  };

  ReadDispatcher(Clock& clock, size_t reader_count, Callbacks callbacks);

  // Sends the waiting reads. Later ones use view, whose checkpoint the caller has pinned.
  void switch_view(std::shared_ptr<const ReadView> view);
  // Implements Store::start_read(). Requires a view.
  void start_read(StoreRead request);
  void handle_results(size_t thread_index, const ReadBatch& batch);

 private:
  struct PinnedView {
    std::shared_ptr<const ReadView> view;
    size_t read_count = 0;
  };

  void send_waiting_reads();
  // Empties reads.
  void distribute_reads(ReadBatch& reads, bool is_large);
  void send_batch(size_t thread_index, ReadBatch batch);
  [[nodiscard]] size_t choose_reader(bool is_large) const;
  void finish_read(DispatchedRead& read);
  void unpin_unused_views();

  size_t reader_count_;
  Callbacks callbacks_;
  std::deque<PinnedView> views_;  // Of consecutive checkpoints. New reads use the last one.
  std::deque<DispatchedRead> reads_;
  ReadBatch free_reads_;
  ReadBatch waiting_small_reads_;
  ReadBatch waiting_large_reads_;
  std::vector<size_t> outstanding_counts_;  // By thread index.
  std::unique_ptr<Timer> send_timer_;
  // Of the reads that have failed with kUnavailable. They pin no checkpoint.
  std::vector<Callback<>> delayed_completions_;
  std::unique_ptr<Timer> completion_timer_;
};

}  // namespace pairstore
