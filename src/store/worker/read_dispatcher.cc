#include "store/worker/read_dispatcher.h"

#include "base/test_hooks.h"

namespace pairstore {

ReadDispatcher::ReadDispatcher(Clock& clock, Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      send_timer_(clock.create_timer([this] { send_waiting_reads(); })),
      completion_timer_(clock.create_timer([this] {
        for (Callback<>& complete : std::exchange(delayed_completions_, {})) complete();
      })) {}

void ReadDispatcher::switch_view(std::shared_ptr<const ReadView> view) {
  send_waiting_reads();
  if (is_mutation_enabled("checkpoint-pins") && !views_.empty()) {
    callbacks_.unpin_checkpoint(views_.back().view->checkpoint_number);
  }
  views_.push_back({std::move(view)});
  unpin_unused_views();
}

void ReadDispatcher::start_read(StoreRead request) {
  DispatchedRead& read = reads_.acquire_slot();
  read.on_complete = std::move(request.on_complete);
  read.request = std::move(request);
  read.view = &get_view();
  pin_view(*read.view);
  if (waiting_reads_.empty()) send_timer_->start(Duration::zero());
  waiting_reads_.push_back(&read);
}

void ReadDispatcher::unpin_view(const ReadView& view) {
  --get_pinned_view(view).pin_count;
  unpin_unused_views();
}

void ReadDispatcher::send_waiting_reads() {
  if (!waiting_reads_.empty()) callbacks_.send_batch(std::exchange(waiting_reads_, {}));
}

void ReadDispatcher::handle_results(const ReadBatch& batch) {
  for (DispatchedRead* read : batch) finish_read(*read);
}

void ReadDispatcher::finish_read(DispatchedRead& read) {
  unpin_view(*read.view);
  Callback<Status> on_complete = std::exchange(read.on_complete, nullptr);
  Status status = std::move(read.status);
  reads_.release_slot(read);
  if (status || status.error().code != ErrorCode::kUnavailable || read.request.is_for_checkpoint) {
    on_complete(std::move(status));
    return;
  }
  delayed_completions_.emplace_back(std::bind_front(std::move(on_complete), status));
  if (!completion_timer_->is_pending()) completion_timer_->start(kUnavailableReadRetryDelay);
}

void ReadDispatcher::unpin_unused_views() {
  for (; views_.size() > 1 && views_.front().pin_count == 0; views_.pop_front()) {
    callbacks_.unpin_checkpoint(views_.front().view->checkpoint_number);
  }
}

}  // namespace pairstore
