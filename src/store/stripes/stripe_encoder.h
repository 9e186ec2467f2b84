#pragma once

#include <deque>

#include "base/lifetime_guard.h"
#include "store/stripes/stripe_buffer.h"

namespace pairstore::stripes {

// Encodes stripes on the encoder threads, or in slices on the caller's loop if there are none.
class StripeEncoder {
 public:
  StripeEncoder(Clock& clock, EncoderThreads threads);
  StripeEncoder(const StripeEncoder&) = delete;
  StripeEncoder& operator=(const StripeEncoder&) = delete;
  // Blocks until no thread uses a stripe or its borrowed blocks.
  ~StripeEncoder();

  // Returns the index of the thread with the fewest unfinished stripes, or 0 if there is none.
  [[nodiscard]] size_t select_thread() const;
  // Returns null if there is no thread.
  [[nodiscard]] const WorkerLoop* get_loop(size_t thread_index) const {
    return threads_.loops.empty() ? nullptr : threads_.loops[thread_index];
  }
  // stripe is finished, and stays valid until on_complete runs from the event loop.
  void start_encoding(size_t thread_index, StripeBuffer& stripe,
                      Callback<const Status&> on_complete);
  [[nodiscard]] bool is_idle() const;

 private:
  struct Job {
    StripeBuffer* stripe;
    Callback<const Status&> on_complete;
  };

  void encode_slice();

  EncoderThreads threads_;
  std::vector<size_t> job_counts_;      // By thread index.
  std::vector<StripeMemory> memories_;  // By thread index, so that a buffer stays in one cache.
  std::deque<Job> inline_jobs_;
  std::unique_ptr<Timer> slice_timer_;
  LifetimeGuard lifetime_;
};

}  // namespace pairstore::stripes
