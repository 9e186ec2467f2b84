#include "store/worker/read_executor.h"

namespace pairstore {

ReadExecutor::ReadExecutor(Clock& clock, size_t thread_index, ReadFunction start_read,
                           Callback<ReadBatch> on_results)
    : clock_(clock),
      thread_index_(thread_index),
      start_read_(std::move(start_read)),
      on_results_(std::move(on_results)),
      result_timer_(clock.create_timer([this] { on_results_(std::exchange(results_, {})); })) {}

void ReadExecutor::start_reads(const ReadBatch& batch) {
  clock_.request_polling();
  for (DispatchedRead* read : batch) {
    if (read->request.range.block_count == 0) {
      finish_read(*read, {});
    } else {
      start_read_(*read->view, read->request,
                  [this, read](Status status) { finish_read(*read, std::move(status)); });
    }
  }
}

void ReadExecutor::finish_read(DispatchedRead& read, Status status) {
  if (status && thread_index_ != 0 && read.request.transform) read.request.transform(thread_index_);
  read.status = std::move(status);
  if (results_.empty()) result_timer_->start(Duration::zero());
  results_.push_back(&read);
}

}  // namespace pairstore
