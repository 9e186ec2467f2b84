#pragma once

#include "runtime/worker_loop.h"
#include "store/log/read_view.h"

namespace pairstore {

// The pool's loop owns it. From its dispatch to its return, only the executing thread uses it.
struct DispatchedRead {
  StoreRead request;  // Its callback is that of the executing thread.
  Callback<Status> on_complete;
  const ReadView* view = nullptr;
  Status status;
};

using ReadBatch = std::vector<DispatchedRead*>;

// Runs the pool loop's reads on the worker or on a reader, and returns those of one iteration
// together.
class ReadExecutor {
 public:
  // See StoreReaders::start_read().
  using ReadFunction = Callback<const ReadView&, StoreRead&>;

  ReadExecutor(Clock& clock, ReadFunction start_read, Callback<ReadBatch> on_results);

  void start_reads(const ReadBatch& batch);

 private:
  void finish_read(DispatchedRead& read, Status status);

  Clock& clock_;
  ReadFunction start_read_;
  Callback<ReadBatch> on_results_;
  ReadBatch results_;
  std::unique_ptr<Timer> result_timer_;
};

}  // namespace pairstore
