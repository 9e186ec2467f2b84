#include "store/stripes/stripe_encoder.h"

#include "base/test_hooks.h"

namespace pairstore::stripes {

StripeEncoder::StripeEncoder(Clock& clock, EncoderThreads threads)
    : threads_(std::move(threads)),
      job_counts_(threads_.loops.size()),
      memories_(threads_.loops.size()),
      slice_timer_(clock.create_timer([this] { encode_slice(); })) {}

StripeEncoder::~StripeEncoder() {
  for (size_t index = 0; index < threads_.loops.size(); ++index) {
    if (job_counts_[index] > 0) threads_.loops[index]->run_on_worker([] {});
  }
}

size_t StripeEncoder::select_thread() const {
  return std::ranges::min_element(job_counts_) - job_counts_.begin();
}

void StripeEncoder::start_encoding(size_t thread_index, StripeBuffer& stripe,
                                   Callback<const Status&> on_complete) {
  stripe.allocate_cells(threads_.loops.empty() ? nullptr : &memories_[thread_index]);
  Job job{&stripe, std::move(on_complete)};
  if (threads_.loops.empty()) {
    inline_jobs_.push_back(std::move(job));
    if (!slice_timer_->is_pending()) slice_timer_->start(kYieldDelay);
    return;
  }
  record_probe("stripes.encoded_on_thread");
  ++job_counts_[thread_index];
  Callback<> finish_job = [this, thread_index, lifetime = lifetime_.make_observer(),
                           job = std::move(job)]() mutable {
    if (lifetime.expired()) return;
    --job_counts_[thread_index];
    job.on_complete(job.stripe->get_encoding_status());
  };
  threads_.loops[thread_index]->post_to_worker(
      [store_loop = threads_.store_loop, &stripe, finish_job = std::move(finish_job)]() mutable {
        while (!stripe.encode_next_rows()) {
        }
        store_loop->post_to_worker(std::move(finish_job));
      });
}

bool StripeEncoder::is_idle() const {
  return inline_jobs_.empty() &&
         std::ranges::all_of(job_counts_, [](size_t count) { return count == 0; });
}

void StripeEncoder::encode_slice() {
  if (inline_jobs_.front().stripe->encode_next_rows()) {
    Job job = std::move(inline_jobs_.front());
    inline_jobs_.pop_front();
    job.on_complete(job.stripe->get_encoding_status());
  }
  if (!inline_jobs_.empty()) slice_timer_->start(kYieldDelay);
}

}  // namespace pairstore::stripes
