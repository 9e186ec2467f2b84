#pragma once

#include "runtime/worker_loop.h"
#include "store/log/read_view.h"

namespace pairstore {

// The pool's loop owns it. From its dispatch to its return, only the executing thread uses it.
struct DispatchedRead {
  StoreRead request;
  const ReadView* view = nullptr;
  Status status;
};

using ReadBatch = std::vector<DispatchedRead*>;

// Runs reads on the worker or on a reader, and returns those of one loop iteration together.
class ReadExecutor {
 public:
  // Implements Store::start_read() for the view, without the request's callbacks.
  using ReadFunction = Callback<const ReadView&, const StoreRead&, Callback<Status>>;

  // Runs the transforms with thread_index, unless it is 0.
  ReadExecutor(Clock& clock, size_t thread_index, ReadFunction start_read,
               Callback<ReadBatch> on_results);

  void start_reads(const ReadBatch& batch);

 private:
  void finish_read(DispatchedRead& read, Status status);

  Clock& clock_;
  size_t thread_index_;
  ReadFunction start_read_;
  Callback<ReadBatch> on_results_;
  ReadBatch results_;
  std::unique_ptr<Timer> result_timer_;
};

}  // namespace pairstore
