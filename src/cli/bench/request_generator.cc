#include "cli/bench/request_generator.h"

#include <algorithm>
#include <deque>

#include "cli/bench/traffic_shape.h"

namespace pairstore {
namespace {

constexpr Duration kStopCheckInterval = std::chrono::milliseconds(100);
// In shared mode most writes read their block first, since overwriting would hide a lost write.
// The others are sent at once, so that a stalled host has writes to resend.
constexpr double kReadBeforeWriteFraction = 0.75;

// Arrivals that find the queue full are not stored: next_arrival_ falls behind the clock.
class RequestGenerator {
 public:
  RequestGenerator(LoadHost& host, TimePoint start_time, double rate_share)
      : host_(host),
        context_(host.get_context()),
        workload_(context_.workload),
        start_time_(start_time),
        random_(context_.runtime.generate_random()),
        schedule_(workload_.requests_per_second * rate_share, workload_.burst_factor),
        timer_(context_.runtime.create_timer([this] { send_due_requests(); })),
        next_block_(random_.generate_below(host.get_volume().block_count)) {
    if (workload_.is_open_loop()) next_arrival_ = start_time_ + schedule_.generate_arrival(random_);
  }

  Task<> run() {
    Completion<bool> completion;
    on_finish_ = completion.make_callback();
    timer_->start({});
    co_await completion;
  }

 private:
  struct Slot {
    LoadRequest request;
    TimePoint intended_time;
    TimePoint admission_time;  // intended_time, or later if the queue was full then.
    bool precedes_write = false;
  };

  [[nodiscard]] bool is_queue_full() const {
    return free_slots_.empty() && slots_.size() == workload_.queue_depth;
  }

  void send_due_requests() {
    const TimePoint now = context_.runtime.get_time();
    const TimePoint end_time = start_time_ + workload_.duration;
    if (now >= end_time || context_.should_stop) {
      if (free_slots_.size() == slots_.size()) std::exchange(on_finish_, nullptr)(true);
      return;
    }
    while (!is_queue_full()) {
      if (!workload_.is_open_loop()) {
        send_new_request(now);
      } else if (next_arrival_ <= now) {
        send_new_request(next_arrival_);
        next_arrival_ = start_time_ + schedule_.generate_arrival(random_);
      } else {
        timer_->start(std::min({next_arrival_ - now, end_time - now, kStopCheckInterval}));
        return;
      }
    }
  }

  uint64_t pick_block() {
    const uint64_t block_count = host_.get_volume().block_count;
    if (workload_.is_sequential) return next_block_++ % block_count;
    return workload_.is_skewed ? pick_skewed_block(block_count, random_)
                               : random_.generate_below(block_count);
  }

  void send_new_request(TimePoint intended_time) {
    if (free_slots_.empty()) free_slots_.push_back(&slots_.emplace_back());
    Slot& slot = *free_slots_.back();
    free_slots_.pop_back();
    const bool is_write = random_.generate_fraction() >= workload_.read_fraction;
    slot.precedes_write =
        is_write && workload_.is_shared() && random_.generate_fraction() < kReadBeforeWriteFraction;
    slot.request.is_write = is_write && !slot.precedes_write;
    slot.request.offset = pick_block() * workload_.block_size;
    slot.request.length = workload_.block_size;
    send_request(slot, intended_time);
  }

  void send_request(Slot& slot, TimePoint intended_time) {
    slot.intended_time = intended_time;
    slot.admission_time = std::max(intended_time, last_full_time_);
    slot.request.on_complete = [this, &slot](bool is_successful) {
      handle_completion(slot, is_successful);
    };
    host_.send_request(slot.request);
  }

  void handle_completion(Slot& slot, bool is_successful) {
    if (is_successful) {
      const TimePoint now = *slot.request.success_time;
      record_success(slot, now);
      if (std::exchange(slot.precedes_write, false)) {
        slot.request.is_write = true;
        send_request(slot, now);
        return;
      }
      if (is_queue_full()) last_full_time_ = now;
    }
    free_slots_.push_back(&slot);
    timer_->start({});
  }

  void record_success(const Slot& slot, TimePoint now) {
    LoadStatistics& statistics = context_.statistics;
    const bool is_write = slot.request.is_write;
    LatencyHistogram& latency = is_write ? statistics.write_latency : statistics.read_latency;
    latency.add_sample(now - slot.intended_time);
    statistics.send_delay.add_sample(slot.request.send_time - slot.admission_time);
    const RequestTotals totals{.read_count = is_write ? 0U : 1U,
                               .write_count = is_write ? 1U : 0U,
                               .longest_pause = now - slot.admission_time};
    add_totals(statistics.volumes, host_.get_volume().index, totals);
    if (workload_.timeline_interval > Duration::zero()) {
      add_totals(statistics.timeline, (now - start_time_) / workload_.timeline_interval, totals);
    }
  }

  LoadHost& host_;
  const LoadContext& context_;
  const Workload& workload_;
  TimePoint start_time_;
  FastRandom random_;
  ArrivalSchedule schedule_;
  std::unique_ptr<Timer> timer_;
  // Grows on demand: the page faults of all slots would delay the first requests.
  std::deque<Slot> slots_;
  std::vector<Slot*> free_slots_;
  uint64_t next_block_;
  TimePoint next_arrival_;
  TimePoint last_full_time_ = TimePoint::min();  // The last moment at which no slot was free.
  Callback<bool> on_finish_;
};

}  // namespace

Task<> generate_requests(LoadHost& host, TimePoint start_time, double rate_share) {
  RequestGenerator generator(host, start_time, rate_share);
  co_await generator.run();
}

}  // namespace pairstore
