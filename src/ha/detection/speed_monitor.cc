#include "ha/detection/speed_monitor.h"

#include <bitset>
#include <numeric>

#include "base/test_hooks.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

// A sample is delayed if a commit, or the loop's wake-up, takes this long, or if hosts are paced.
constexpr Duration kMinSampledDelay = std::chrono::milliseconds(10);
// A loop whose wake-ups are this late on average may lack CPU time.
constexpr Duration kMinMeanWakeupDelay = std::chrono::milliseconds(2);
// Samples are at random times, because a quota stops the process periodically.
constexpr Duration kMaxSampleInterval = std::chrono::milliseconds(100);
constexpr size_t kDelaySampleCount = 16;
constexpr Duration kMinRoundInterval = std::chrono::seconds(10);
constexpr Duration kMaxRoundInterval = std::chrono::seconds(80);
// A drop of the traffic, or a starved machine, shortens the interval by this factor.
constexpr int kSymptomSpeedup = 10;
constexpr Duration kRoundTimeout = std::chrono::seconds(3);
constexpr Duration kMaxResyncDeferral = std::chrono::seconds(8);
// One round can meet a passing stall.
constexpr uint32_t kVerdictRoundCount = 3;

// Of two rounds that have started at the same time, the one with the greater key prevails.
auto get_round_key(const proto::SpeedReport& report) {
  return std::tuple(report.round(), !report.is_one_sided(), report.cpu().requested(),
                    report.send().requested(), report.receive().requested());
}

bool has_outage(const PartnerMonitor& partner) {
  const std::optional<proto::PeerStatus>& status = partner.get_status();
  return partner.is_loop_hang_reported() ||
         (status && status->role() == proto::PeerStatus::ROLE_STANDBY && !status->has_mailbox());
}

void update_shared_count(std::atomic<size_t>& count, bool& is_counted, bool should_count) {
  if (should_count && !is_counted) ++count;
  if (!should_count && is_counted) --count;
  is_counted = should_count;
}

}  // namespace

SpeedMonitor::SpeedMonitor(Dependencies dependencies)
    : node_(std::move(dependencies)),
      usage_(node_.runtime, node_.shared->cpu_probe.get()),
      last_round_time_(node_.runtime.get_time()),
      last_comparison_time_(last_round_time_),
      impairment_(kMaxHoldFactor),
      sampling_task_(sample_delays()) {
  if (node_.pool.pool_index != 0) return;
  if (node_.shared->cpu_probe) report_.set_core_count(node_.shared->cpu_probe->get_core_count());
  round_task_ = run_rounds();
}

bool SpeedMonitor::is_partner_unproven() const {
  const std::optional<proto::PeerStatus>& status = node_.partner.get_status();
  return status && status->incarnation() != node_.shared->probed_incarnation &&
         node_.has_traffic() &&
         (status->incarnation() != partner_incarnation_ ||
          node_.runtime.get_time() - partner_start_time_ < kMaxResyncDeferral);
}

Task<> SpeedMonitor::sample_delays() {
  Runtime& runtime = node_.runtime;
  std::bitset<kDelaySampleCount> delays;
  std::array<Duration, kDelaySampleCount> wakeup_delays{};
  bool is_delayed = false;
  bool is_late = false;
  for (size_t sample_index = 0;; ++sample_index) {
    const Duration interval(runtime.generate_random() % kMaxSampleInterval.count());
    const TimePoint start_time = runtime.get_time();
    co_await sleep_for(runtime, interval);
    wakeup_delays[sample_index % kDelaySampleCount] = runtime.get_time() - start_time - interval;
    if (has_outage(node_.partner)) partner_outage_time_ = runtime.get_time();
    delays <<= 1;
    if (node_.has_traffic()) {
      const uint64_t offset = node_.get_head_offset();
      co_await sleep_for(runtime, kMinSampledDelay);
      delays[0] = node_.are_writes_waiting(offset) ||
                  runtime.get_time() - start_time > interval + 2 * kMinSampledDelay;
    }
    update_shared_count(node_.shared->delayed_pool_count, is_delayed,
                        2 * delays.count() >= kDelaySampleCount);
    update_shared_count(node_.shared->late_loop_count, is_late,
                        std::reduce(wakeup_delays.begin(), wakeup_delays.end()) >
                            kMinMeanWakeupDelay * std::ssize(wakeup_delays));
    const std::optional<proto::PeerStatus>& status = node_.partner.get_status();
    if (status && status->incarnation() != partner_incarnation_) {
      partner_incarnation_ = status->incarnation();
      partner_start_time_ = runtime.get_time();
    }
  }
}

void SpeedMonitor::sample_usage() {
  usage_.add_sample(report_);
  if (node_.shared->cpu_probe) {
    stolen_time_.add_sample(*node_.shared->cpu_probe, node_.runtime.get_time(), report_);
  }
  report_.set_has_late_wakeups(node_.shared->late_loop_count > 0);
}

Task<> SpeedMonitor::run_rounds() {
  while (true) {
    co_await sleep_for(node_.runtime, UsageMeter::kSampleInterval);
    sample_usage();
    const std::optional<proto::PeerStatus>& status = node_.partner.get_recent_status();
    const bool is_found_slow = status && status->health().speed().slow_round_count() > 1;
    node_.shared->is_found_slow = is_found_slow;
    if (!status) continue;
    const proto::SpeedReport partner = status->health().speed();
    // A partner without reports can no longer prove its speed. And two verdicts would make the
    // controllers take the pools from each other.
    const bool has_report = status->health().has_speed();
    if (!has_report || (impairment_.is_active() && is_found_slow)) end_verdict();
    if (!has_report || impairment_.is_active() || !is_partner_unproven()) {
      node_.shared->probed_incarnation = status->incarnation();
    }
    if (!has_report) continue;

    if (partner.is_awaiting_partner() && get_round_key(partner) > get_round_key(report_) &&
        is_speed_request_valid(partner, report_.core_count())) {
      co_await run_round(partner, /*is_initiator=*/false);
      continue;
    }
    if (report_.is_awaiting_partner()) {
      if (partner.is_complete() && get_round_key(partner) == get_round_key(report_)) {
        evaluate_round(partner);
      } else if (node_.runtime.get_time() - last_round_time_ < kRoundTimeout) {
        continue;
      }
      report_.set_is_awaiting_partner(false);
    }
    if (std::optional<proto::SpeedReport> request = plan_round(partner)) {
      request->set_round(std::max(report_.round(), partner.round()) + 1);
      co_await run_round(std::move(*request), /*is_initiator=*/true);
    }
  }
}

std::optional<proto::SpeedReport> SpeedMonitor::plan_round(const proto::SpeedReport& partner) {
  if (slow_round_ && (!impairment_.is_active() || std::exchange(has_partner_sped_up_, false))) {
    return slow_round_->own;
  }
  if (suspicion_ == SpeedSuspicion::kUnready) {
    return make_comparison_request(report_, partner, /*includes_cpu=*/true);
  }
  if (is_partner_unproven()) return make_readiness_request(report_, partner);

  const TimePoint now = node_.runtime.get_time();
  const Duration idle_time = now - last_comparison_time_;
  const bool has_slowed = usage_.has_traffic_dropped() ||
                          is_starved(/*faster=*/partner, /*slower=*/report_, SpeedSuspicion::kNone);
  if (slow_round_) {
    // The hosts' only controller is probed rarely, or when it may have become slow itself.
    const bool may_be_slow = node_.shared->delayed_pool_count > 0 && has_slowed;
    if (now - last_round_time_ < kMinRoundInterval) return std::nullopt;
    proto::SpeedReport request = slow_round_->own;
    request.set_is_one_sided(!may_be_slow && idle_time < kMaxRoundInterval);
    return request;
  }
  if (node_.shared->delayed_pool_count == 0) {
    if (idle_time >= kMinRoundInterval) comparison_interval_ = {};
    return std::nullopt;
  }
  const bool has_symptom = has_slowed || is_starved(report_, partner, SpeedSuspicion::kNone);
  if (idle_time * (has_symptom ? kSymptomSpeedup : 1) < comparison_interval_) return std::nullopt;
  return make_comparison_request(report_, partner,
                                 report_.has_late_wakeups() || partner.has_late_wakeups());
}

Task<> SpeedMonitor::run_round(proto::SpeedReport request, bool is_initiator) {
  const auto set_request = [](Capacity* capacity, const Capacity& requested) {
    capacity->set_requested(requested.requested());
    capacity->clear_probed();
    capacity->clear_total();
  };
  set_request(report_.mutable_cpu(), request.cpu());
  set_request(report_.mutable_send(), request.send());
  set_request(report_.mutable_receive(), request.receive());
  report_.set_round(request.round());
  report_.set_is_one_sided(request.is_one_sided());
  report_.set_is_complete(false);
  report_.set_is_awaiting_partner(is_initiator || !request.is_one_sided());
  if (!is_initiator || !request.is_one_sided()) {
    record_probe("speed.probed");
    // Probes that run at the same time meet the same other traffic, and on one machine the same
    // other processes. The partner starts once a heartbeat has delivered the request.
    if (is_initiator) co_await sleep_for(node_.runtime, UsageMeter::kSampleInterval);
    if (node_.shared->cpu_probe && request.cpu().requested() > 0) {
      co_await probe_cpu_capacity(node_.runtime, *node_.shared->cpu_probe, report_);
    }
    co_await probe_network_capacity(node_.runtime, node_.pool, node_.shared->probe_traffic,
                                    report_);
    report_.set_is_complete(true);
    usage_.discard_samples();
  }
  last_round_time_ = node_.runtime.get_time();
  if (request.is_one_sided()) co_return;
  last_comparison_time_ = last_round_time_;
  comparison_interval_ = std::clamp(2 * comparison_interval_, kMinRoundInterval, kMaxRoundInterval);
}

void SpeedMonitor::evaluate_round(const proto::SpeedReport& partner) {
  if (!report_.is_one_sided()) {
    // An empty type keeps the figures out of the events.
    node_.logger.make_event_logger("").log_info("speed used/probed/in total: here {}; on {} {}",
                                                describe_capacities(report_), node_.partner_name,
                                                describe_capacities(partner));
    evaluate_comparison(partner);
  } else if (slow_round_) {
    const TimePoint now = node_.runtime.get_time();
    if (has_sped_up(slow_round_->own, slow_round_->partner, partner)) {
      has_partner_sped_up_ = impairment_.can_end(now);
    } else if (impairment_.is_active()) {
      // Without the hosts' queues, the probes show which resource is the cause.
      const std::string resource = find_slow_resource(slow_round_->own, partner, suspicion_);
      if (resource.empty()) {
        impairment_.record_symptom(impairment_.get_description(), now);
      } else {
        record_verdict(resource);
      }
    }
  } else if (!has_met_request(partner) || is_starved(report_, partner, SpeedSuspicion::kNone)) {
    record_probe("speed.partner_is_unready");
    suspicion_ = SpeedSuspicion::kUnready;
  }
  if (suspicion_ != SpeedSuspicion::kUnready) {
    node_.shared->probed_incarnation = partner_incarnation_;
  }
}

void SpeedMonitor::evaluate_comparison(const proto::SpeedReport& partner) {
  const TimePoint now = node_.runtime.get_time();
  // A hang stops the partner's probes too. It would follow the pool, so HangBackoff decides on it.
  // So does a cut from the shelves, after whose end a verdict would keep the mirror stale.
  if (!impairment_.is_active() && partner_outage_time_ &&
      now - *partner_outage_time_ < kRoundTimeout) {
    end_verdict();
    return;
  }
  // A controller that loses packets would serve the hosts no better, whatever its partner gets.
  const std::string resource =
      node_.is_network_impaired() ? "" : find_slow_resource(report_, partner, suspicion_);
  if (resource.empty()) {
    if (!impairment_.is_active() || impairment_.can_end(now)) end_verdict();
    return;
  }
  slow_round_ = {.own = report_, .partner = partner};
  if (suspicion_ == SpeedSuspicion::kNone) suspicion_ = SpeedSuspicion::kUnconfirmed;
  report_.set_slow_round_count(std::min(report_.slow_round_count() + 1, kVerdictRoundCount));
  if (report_.slow_round_count() < kVerdictRoundCount) return;
  suspicion_ = SpeedSuspicion::kSlow;
  record_verdict(resource);
}

void SpeedMonitor::record_verdict(const std::string& resource) {
  if (impairment_.record_symptom(fmt::format("{} is slow: {}", node_.partner_name, resource),
                                 node_.runtime.get_time())) {
    record_probe("speed.partner_is_slow");
    node_.logger.log_warning("{}", impairment_.get_description());
  }
  node_.shared->set_verdict(impairment_.get_description());
}

void SpeedMonitor::end_verdict() {
  suspicion_ = SpeedSuspicion::kNone;
  slow_round_.reset();
  has_partner_sped_up_ = false;
  report_.clear_slow_round_count();
  if (!impairment_.is_active()) return;
  impairment_.end(node_.runtime.get_time());
  node_.logger.log_info("{} no longer counts as slow", node_.partner_name);
  node_.shared->set_verdict("");
}

}  // namespace pairstore
