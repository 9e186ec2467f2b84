#pragma once

#include "pool/requests/fair_queue.h"
#include "runtime/clock.h"

namespace pairstore {

// Slows or holds the writes to the volumes of one move. Both restrictions expire, so a mover that
// dies or freezes cannot stall a host. The connections bound the queue.
class WriteGate {
 public:
  using Dispatcher = std::function<void(const RequestContext&, ByteSpan /*payload*/)>;

  WriteGate(Clock& clock, Dispatcher dispatch)
      : clock_(clock),
        dispatch_(std::move(dispatch)),
        timer_(clock.create_timer([this] { dispatch_due_requests(); })) {}

  // Dispatches the request now or later. Requests stay in order.
  void submit_request(const RequestContext& context, ByteSpan payload);

  // None of these three dispatches a request inside the call. A rate of 0 means no limit.
  void limit_rate(uint64_t bytes_per_second, Duration duration);
  // Does not extend a hold that is in effect.
  void hold_requests(Duration duration);
  void remove_restrictions();

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }

 private:
  [[nodiscard]] TimePoint get_dispatch_time() const;
  void dispatch_request(const RequestContext& context, ByteSpan payload);
  void dispatch_due_requests();

  Clock& clock_;
  Dispatcher dispatch_;
  std::deque<QueuedRequest> requests_;
  uint64_t bytes_per_second_ = 0;
  TimePoint limit_end_time_ = TimePoint::min();
  TimePoint hold_end_time_ = TimePoint::min();
  TimePoint next_dispatch_time_ = TimePoint::min();
  std::unique_ptr<Timer> timer_;
};

}  // namespace pairstore
