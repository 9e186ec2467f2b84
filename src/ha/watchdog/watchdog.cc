#include "ha/watchdog/watchdog.h"

#include <algorithm>
#include <deque>

#include "base/logger.h"
#include "base/test_hooks.h"
#include "config/topology.h"
#include "ha/watchdog/report_channel.h"
#include "runtime/adaptive_timeout.h"

namespace pairstore {
namespace {

using Report = proto::WatchdogReport;

// An idle event loop can take this long to publish its progress.
constexpr Duration kIdleStallTime = std::chrono::milliseconds(50);
// Lower than for the network, because waits for a CPU are added as they occur.
constexpr int kStallFactor = 3;

class PollingWatchdog final : public Watchdog {
 public:
  PollingWatchdog(Runtime& runtime, ControllerMonitor& monitor, const WatchdogOptions& options,
                  const PairConfig& pair)
      : runtime_(runtime),
        monitor_(monitor),
        settings_(options.cluster->settings),
        logger_(get_watchdog_name(pair.controllers[options.controller_index])),
        poll_timer_(runtime.create_timer([this] { check_controller(); })),
        last_poll_time_(runtime.get_time()) {
    report_.set_controller(pair.controllers[options.controller_index].name);
    for (size_t pool_index = 0; pool_index < pair.pools.size(); ++pool_index) {
      const PoolLocator pool{options.cluster, options.pair_index, pool_index};
      channels_.emplace_back(runtime, pool, 1 - options.controller_index, report_, options.process,
                             logger_);
    }
  }

  void check_controller() override {
    poll_timer_->start(get_progress_interval(settings_));
    const ControllerObservation observation = monitor_.observe_controller();
    if (observation.incarnation == 0) return;
    if (!observation.is_alive) {
      report_state(observation.incarnation, Report::STATE_EXITED);
      return;
    }
    const Duration stall_time = update_stall_times(observation);
    // A reported hang ends only with progress, not because the timeout grows.
    if (report_.state() != Report::STATE_HUNG || stall_time < get_hang_timeout()) {
      report_.set_hang_timeout_ns(update_hang_timeout(stall_time).count());
    }
    const bool is_hung = stall_time >= get_hang_timeout();
    if (is_hung && report_.state() != Report::STATE_HUNG) log_hang(stall_time);
    report_state(observation.incarnation, is_hung ? Report::STATE_HUNG : Report::STATE_RUNNING,
                 is_hung && is_process_frozen());
    if (is_hung && stall_time >= settings_.watchdog.reset_timeout) {
      reset_controller_once(observation.incarnation);
    }
  }

  [[nodiscard]] const Report& get_report() const override { return report_; }

 private:
  struct LoopProgress {
    std::optional<uint64_t> counter;
    Duration stall_time{};
  };

  [[nodiscard]] Duration get_hang_timeout() const { return Duration(report_.hang_timeout_ns()); }

  // Oversubscription can start abruptly, so the waits within the current stall are added.
  Duration update_hang_timeout(Duration stall_time) {
    if (!settings_.watchdog.is_hang_timeout_adaptive) return settings_.watchdog.hang_timeout;
    const TimePoint now = runtime_.get_time();
    if (stall_time <= kIdleStallTime) {
      stall_waits_.reset();
    } else if (const ThreadWaits waits = monitor_.measure_thread_waits(); !stall_waits_) {
      stall_waits_.emplace();  // The first measurement covers the time before the stall.
    } else {
      stall_waits_->cpu_wait += waits.cpu_wait;
      stall_waits_->has_uninterruptible_wait |= waits.has_uninterruptible_wait;
    }
    const ThreadWaits waits = stall_waits_.value_or(ThreadWaits());
    Duration timeout = timeout_.get_timeout(now);
    if (waits.has_uninterruptible_wait)
      timeout = std::max(timeout, settings_.watchdog.hang_timeout);
    return std::min(timeout + waits.cpu_wait, kMaxAdaptiveTimeout);
  }

  // Returns the longest time for which an event loop has been observed to make no progress.
  Duration update_stall_times(const ControllerObservation& observation) {
    // A late poll means that the watchdog was frozen, possibly together with the controller, so
    // that time does not count against the controller.
    const TimePoint now = runtime_.get_time();
    const Duration poll_gap = now - std::exchange(last_poll_time_, now);
    const Duration observed_time = std::min(poll_gap, 2 * get_progress_interval(settings_));

    if (observation.incarnation != report_.incarnation()) loops_.clear();
    if (!loops_.empty()) timeout_.add_sample(poll_gap - get_progress_interval(settings_), now);
    loops_.resize(observation.progress_counters.size());
    Duration longest_stall_time{};
    for (size_t index = 0; index < loops_.size(); ++index) {
      LoopProgress& loop = loops_[index];
      if (loop.counter == observation.progress_counters[index]) {
        loop.stall_time += observed_time;
      } else {
        // HangBackoff deals with longer hangs that recur.
        if (report_.state() != Report::STATE_HUNG ||
            loop.stall_time < settings_.watchdog.hang_timeout) {
          timeout_.add_sample(loop.stall_time - kIdleStallTime, now);
        }
        loop = {.counter = observation.progress_counters[index]};
      }
      longest_stall_time = std::max(longest_stall_time, loop.stall_time);
    }
    return longest_stall_time;
  }

  // A freeze lasts until the hang ends, because the loops do not resume at one instant.
  [[nodiscard]] bool is_process_frozen() const {
    const auto is_stalled = [this](const LoopProgress& loop) {
      return loop.stall_time >= get_hang_timeout() / 2;
    };
    return report_.is_frozen() || (loops_.size() > 1 && std::ranges::all_of(loops_, is_stalled));
  }

  void log_hang(Duration stall_time) const {
    const ThreadWaits waits = stall_waits_.value_or(ThreadWaits());
    logger_.make_event_logger("").log_info(
        "an event loop has made no progress for {:.3f} s, while threads waited {:.3f} s for a "
        "CPU{}",
        to_seconds(stall_time), to_seconds(waits.cpu_wait),
        waits.has_uninterruptible_wait ? ", and one uninterruptibly" : "");
  }

  void report_state(uint64_t incarnation, Report::State state, bool is_frozen = false) {
    if (incarnation == report_.incarnation() && state == report_.state() &&
        is_frozen == report_.is_frozen())
      return;
    report_.set_is_frozen(is_frozen);
    report_.set_incarnation(incarnation);
    report_.set_state(state);
    for (ReportChannel& channel : channels_) channel.send_report();
    logger_.log_info("controller incarnation {:016x} is in {}", incarnation,
                     Report::State_Name(state));
  }

  void reset_controller_once(uint64_t incarnation) {
    if (std::exchange(last_reset_incarnation_, incarnation) == incarnation) return;
    record_probe("watchdog_reset");
    logger_.log_warning("resetting the controller after {} s without progress",
                        to_seconds(settings_.watchdog.reset_timeout));
    monitor_.reset_controller(incarnation);
  }

  Runtime& runtime_;
  ControllerMonitor& monitor_;
  const Settings& settings_;
  const Logger logger_;
  Report report_;
  std::deque<ReportChannel> channels_;
  std::unique_ptr<Timer> poll_timer_;
  TimePoint last_poll_time_;
  std::vector<LoopProgress> loops_;
  AdaptiveTimeout timeout_{kMinAdaptiveHangTimeout, kMaxAdaptiveTimeout, kStallFactor};
  std::optional<ThreadWaits> stall_waits_;  // Accumulated during the current stall.
  uint64_t last_reset_incarnation_ = 0;
};

}  // namespace

Duration get_progress_interval(const Settings& settings) {
  constexpr int kPollsPerHangTimeout = 16;
  constexpr int kPollsPerAdaptiveHangTimeout = 8;  // More would cost an idle machine CPU time.
  const Settings::Watchdog& watchdog = settings.watchdog;
  return watchdog.is_hang_timeout_adaptive ? kMinAdaptiveHangTimeout / kPollsPerAdaptiveHangTimeout
                                           : watchdog.hang_timeout / kPollsPerHangTimeout;
}

std::unique_ptr<Watchdog> start_watchdog(Runtime& runtime, ControllerMonitor& monitor,
                                         const WatchdogOptions& options) {
  auto watchdog = std::make_unique<PollingWatchdog>(runtime, monitor, options,
                                                    options.cluster->pairs[options.pair_index]);
  watchdog->check_controller();
  return watchdog;
}

}  // namespace pairstore
