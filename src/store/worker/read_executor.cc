#include "store/worker/read_executor.h"

namespace pairstore {

ReadExecutor::ReadExecutor(Clock& clock, ReadFunction start_read, Callback<ReadBatch> on_results)
    : clock_(clock),
      start_read_(std::move(start_read)),
      on_results_(std::move(on_results)),
      result_timer_(clock.create_timer([this] { on_results_(std::exchange(results_, {})); })) {}

void ReadExecutor::start_reads(const ReadBatch& batch) {
  clock_.request_polling();
  for (DispatchedRead* read : batch) {
    read->request.on_complete = [this, read](Status status) {
      finish_read(*read, std::move(status));
    };
    start_read_(*read->view, read->request);
  }
}

void ReadExecutor::finish_read(DispatchedRead& read, Status status) {
  read.status = std::move(status);
  if (results_.empty()) result_timer_->start(Duration::zero());
  results_.push_back(&read);
}

}  // namespace pairstore
