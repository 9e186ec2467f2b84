#include "ha/mirror/local_log_monitor.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Leaving the local logs costs a resync, so it takes more evidence than not using them does.
struct SlownessLimits {
  size_t max_late_count;  // Samples at which records of the previous one were not durable.
  size_t max_slow_count;  // Samples with writes whose mean latency exceeds the limit below.
  int latency_factor;     // Of the disk log's latency.
  Duration latency_allowance;
};
constexpr SlownessLimits kLimitsInUse{2, 10, 4, std::chrono::milliseconds(5)};
// One slow write, after which the pool may stay idle, proves nothing.
constexpr SlownessLimits kLimitsBeforeUse{0, 2, 2, std::chrono::milliseconds(2)};
// A lag counts once it is this many times as long as a mailbox write.
constexpr int kLagFactor = 10;

}  // namespace

void LocalLogMonitor::add_sample(const Sample& sample) {
  obstacle_ = evaluate_log(sample.owner_log, node_.get_name(), sample, histories_[0]);
  const std::string partner_obstacle =
      evaluate_log(sample.partner_log, node_.get_partner_name(), sample, histories_[1]);
  if (obstacle_.empty()) obstacle_ = partner_obstacle;
  previous_mirrored_offset_ = sample.mirrored_offset;
  if (sample.are_logs_required && !mailbox_task_.is_running() &&
      std::ranges::any_of(histories_, &LogHistory::is_suspect)) {
    mailbox_task_ = time_mailbox_write();
  }
  const TimePoint now = node_.runtime.get_time();
  if (sample.are_logs_required && !obstacle_.empty()) {
    if (impairment_.record_symptom(obstacle_, now)) record_probe("local_log.bypassed");
  } else if (obstacle_.empty() && impairment_.can_end(now)) {
    impairment_.end(now);
  }
}

void LocalLogMonitor::discard_samples() {
  histories_ = {};
  previous_mirrored_offset_ = 0;
  obstacle_ = kStartingObstacle;
}

Task<> LocalLogMonitor::time_mailbox_write() {
  mailbox_write_time_ = node_.runtime.get_time();
  mailbox_.update_record([](proto::MailboxRecord& /*record*/) {});
  co_await mailbox_.wait_until_durable();
  mailbox_latencies_ = {mailbox_latencies_[1], node_.runtime.get_time() - mailbox_write_time_};
}

Duration LocalLogMonitor::get_mailbox_latency() const {
  return std::max<Duration>(
      std::ranges::max(mailbox_latencies_),
      mailbox_task_.is_running() ? node_.runtime.get_time() - mailbox_write_time_ : Duration());
}

std::string LocalLogMonitor::evaluate_log(const LocalLogAck& log,
                                          const std::string& controller_name, const Sample& sample,
                                          LogHistory& history) const {
  if (log.log_id == 0) {
    return fmt::format(
        "the local log of {} has failed or is on tmpfs, or its journal.log is \"shelves\"",
        controller_name);
  }
  const SlownessLimits& limits = sample.are_logs_required ? kLimitsInUse : kLimitsBeforeUse;
  const bool is_late = log.durable_offset < std::max<uint64_t>(previous_mirrored_offset_, 1);
  history.late_count = is_late ? history.late_count + 1 : 0;
  const bool has_written =
      std::exchange(history.durable_offset, log.durable_offset) != log.durable_offset;
  const Duration latency(log.mean_latency_ns);
  const auto exceeds_limit = [&](Duration reference) {
    return latency > limits.latency_factor * reference + limits.latency_allowance;
  };
  const Duration mailbox_latency = sample.are_logs_required ? get_mailbox_latency() : Duration();
  history.is_suspect = is_late || (has_written && exceeds_limit(sample.disk_log_latency));
  if (!exceeds_limit(std::max(sample.disk_log_latency, mailbox_latency))) {
    history.slow_count = 0;
  } else if (has_written) {
    ++history.slow_count;
  }
  const Duration lag =
      static_cast<int>(history.late_count) * node_.get_settings().detection.heartbeat_interval;
  if (history.late_count > limits.max_late_count && lag > kLagFactor * mailbox_latency) {
    return fmt::format("the local log of {} lags behind its journal", controller_name);
  }
  if (history.slow_count > limits.max_slow_count) {
    return fmt::format("the local log of {} is slower than the disk log", controller_name);
  }
  return "";
}

}  // namespace pairstore
