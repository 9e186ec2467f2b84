#include "ha/detection/health_monitor.h"

#include "base/test_hooks.h"
#include "ha/detection/bandwidth_probe.h"

namespace pairstore {
namespace {

using std::chrono::seconds;

// A network that carries this much is loaded rather than impaired. The probe sends twice as much.
constexpr uint64_t kLoadedBytesPerSecond = 15 * kMiB;
// A controller with less traffic is not worth a probe of its speed.
constexpr uint64_t kMinComparedBytesPerSecond = kMiB;
// Fewer hosts may have saturated their own links.
constexpr uint32_t kMinLossyHostCount = 3;
constexpr Duration kPartnerStatusLifetime = seconds(3);
// The partner acts on a status for its lifetime, which starts after its delivery and a timeout.
constexpr Duration kDegradationLifetime = 2 * kPartnerStatusLifetime;
constexpr Duration kProbeInterval = seconds(10);
// A burst of other traffic can fail a probe, so it is repeated once if the paths are sound.
constexpr Duration kProbeRetryInterval = seconds(3);
constexpr Duration kProbeLifetime = seconds(8);
constexpr int kMaxNetworkHoldFactor = 64;
constexpr int kMaxMirrorHoldFactor = 8;
// An owner whose journal has failed resyncs only in order to hand the pool over. If that is vetoed,
// it returns to the disk log for this many detection.peer_timeout periods.
constexpr int kFailedJournalRetryPeriods = 10;
// Of the 100 in a PathHistory. A busy machine causes fewer.
constexpr size_t kMinSlowMirrorDelayCount = 10;
// Congestion that all paths share starts and ends at slightly different times on each. So the disk
// log counts as faster only if the mirror has had this many times the delays of two shelf paths.
constexpr size_t kMinMirrorDelayFactor = 3;
// After this long, a LossHistory no longer covers the traffic of a mirror that was closed.
constexpr Duration kMirrorTrafficLifetime = seconds(3);

// True if count, less excused_count, is at least half of the active paths.
bool is_half_of(const proto::PathSummary& paths, uint32_t count, uint32_t excused_count = 0) {
  return count > excused_count && 2 * (count - excused_count) >= paths.active_count();
}

// True if at least half of the active paths are degraded, not counting one for each peer with which
// the other controller has had any trouble: that peer may be the cause.
bool is_worse(const proto::PathSummary& paths, const proto::PathSummary& other_paths) {
  return is_half_of(paths, paths.degraded_count(), other_paths.suspect_count());
}

std::optional<std::string> find_degradation(const proto::ControllerHealth& health,
                                            const proto::ControllerHealth& other_health) {
  if (health.is_network_loaded()) return std::nullopt;
  // Both controllers poll the shelves, so a shelf with heavy loss would delay the other one often.
  const proto::PathSummary& shelves = health.shelf_paths();
  const bool has_worse_shelves =
      is_worse(shelves, other_health.shelf_paths()) ||
      is_half_of(shelves, shelves.lossy_count(), other_health.shelf_paths().unsound_count());
  const bool has_worse_hosts = is_worse(health.host_paths(), other_health.host_paths());
  if (!has_worse_shelves && !has_worse_hosts) return std::nullopt;
  std::string_view peers = has_worse_shelves ? "shelves" : "hosts";
  if (has_worse_shelves && has_worse_hosts) peers = "shelves and hosts";
  return fmt::format("its network loses or delays packets to {}", peers);
}

std::string describe_paths(const proto::PathSummary& paths) {
  return fmt::format("{} active, {} degraded, {} lossy, {} stalling", paths.active_count(),
                     paths.degraded_count(), paths.lossy_count(), paths.stalling_count());
}

// True if load delays all of a controller's traffic, which may include that of the pair link.
bool is_congested(const proto::ControllerHealth& health) {
  return health.is_network_loaded() && health.shelf_paths().unsound_count() >= kShelfMajority;
}

// An idle path has few samples, so it counts against a recovery even if it is the only one.
bool has_recovered(const proto::PathSummary& paths, const proto::PathSummary& other_paths) {
  return paths.unsound_count() <= other_paths.suspect_count();
}

}  // namespace

HealthMonitor::HealthMonitor(Dependencies dependencies)
    : node_(std::move(dependencies)),
      meter_(node_.pool),
      traffic_(node_.pool.get_pair()),
      last_safe_journal_time_(node_.runtime.get_time()),
      network_impairment_(kMaxNetworkHoldFactor),
      mirror_impairment_(kMaxMirrorHoldFactor),
      next_probe_time_(node_.runtime.get_time()),
      tick_timer_(node_.runtime, kPathSampleInterval, [this] { handle_tick(); }) {
  // Without journal.sync, a pool that has given up its mirror goes offline with its owner.
  const Settings& settings = node_.pool.get_settings();
  if (!settings.detection.compare_speed || !settings.journal.sync) return;
  speed_monitor_.emplace(SpeedMonitor::Dependencies{
      .runtime = node_.runtime,
      .pool = node_.pool,
      .partner_name = get_partner_name(),
      .partner = node_.partner,
      .logger = node_.logger,
      .shared = node_.speed,
      .has_traffic =
          [this] {
            return traffic_.get_peak_bytes_per_second(TrafficMeter::Scope::kBoth) >=
                   kMinComparedBytesPerSecond;
          },
      .is_network_impaired = [this] { return network_impairment_.is_active(); },
      .get_head_offset = [this] { return node_.journal.get_ring().get_head().offset; },
      // With local logs, a slow path to the shelves delays only the checkpoints.
      .are_writes_waiting = node_.are_writes_waiting});
}

proto::ControllerHealth HealthMonitor::describe_health() const {
  proto::ControllerHealth health;
  *health.mutable_shelf_paths() = meter_.summarize_paths(PeerKind::kShelf);
  *health.mutable_host_paths() = meter_.summarize_paths(PeerKind::kHost);
  *health.mutable_link_paths() = meter_.summarize_paths(PeerKind::kPartner);
  health.set_is_network_loaded(can_load_explain(health.shelf_paths(), health.host_paths()));
  health.set_network_impairment(network_impairment_.get_description());
  health.set_mirror_impairment(mirror_impairment_.get_description());
  health.set_journal_failure(journal_failure_);
  if (speed_monitor_ && speed_monitor_->find_report() != nullptr) {
    *health.mutable_speed() = *speed_monitor_->find_report();
  }
  return health;
}

bool HealthMonitor::has_degraded_network() const {
  return degradation_time_ && node_.runtime.get_time() - *degradation_time_ < kDegradationLifetime;
}

bool HealthMonitor::is_partner_impaired() const {
  return partner_status_ && !partner_status_->health().network_impairment().empty();
}

bool HealthMonitor::is_partner_losing_packets() const {
  if (!node_.partner.has_heavy_echo_loss()) return false;
  const proto::PathSummary shelves = meter_.summarize_paths(PeerKind::kShelf);
  return shelves.active_count() >= kShelfMajority && shelves.unsound_count() == 0;
}

std::string HealthMonitor::describe_mirror_failure() const {
  if (const auto& partner = node_.partner.get_status();
      partner && !partner->health().journal_failure().empty()) {
    return fmt::format("the journal of {} has failed", get_partner_name());
  }
  return mirror_retry_time_ ? "the owner's journal has failed, and a handover is vetoed" : "";
}

std::string HealthMonitor::describe_slow_mirror() const {
  const std::string verdict = node_.speed->get_verdict();
  return verdict.empty() ? mirror_impairment_.get_description() : verdict;
}

std::optional<std::string> HealthMonitor::take_takeover_reason(Epoch epoch) {
  const std::string verdict = node_.speed->get_verdict();
  if (!has_passed_probe() && verdict.empty()) return std::nullopt;
  // The owner withdraws it while a host connects, and while the link heartbeats are late.
  const bool has_recent_host_confirmation =
      host_confirmation_time_ &&
      node_.runtime.get_time() - *host_confirmation_time_ < kPartnerStatusLifetime;
  const bool can_replace_slow_owner = !verdict.empty() && journal_failure_.empty() &&
                                      partner_status_ &&
                                      partner_status_->role() == proto::PeerStatus::ROLE_SERVING;
  std::optional<std::string> reason = can_replace_slow_owner ? verdict : find_owner_degradation();
  if (!reason || !partner_status_ || partner_status_->record_epoch() != epoch ||
      !has_recent_host_confirmation) {
    return std::nullopt;
  }
  probe_pass_time_.reset();
  return reason;
}

void HealthMonitor::handle_tick() {
  meter_.add_samples(node_.runtime.sample_connections());
  const ProbeTraffic& probes = node_.speed->probe_traffic;
  traffic_.add_samples(node_.runtime.sample_process_traffic(),
                       {.sent_bytes = probes.sent_bytes, .received_bytes = probes.received_bytes});
  update_partner_health();
  check_journal();
  check_network();
  check_mirror();
}

void HealthMonitor::update_partner_health() {
  const TimePoint now = node_.runtime.get_time();
  if (const auto& status = node_.partner.get_status()) {
    partner_status_ = status->has_health() ? status : std::nullopt;
    partner_status_time_ = now;
    if (status->do_all_hosts_reach_partner()) host_confirmation_time_ = now;
  } else if (now - partner_status_time_ > kPartnerStatusLifetime) {
    partner_status_.reset();
  }
}

void HealthMonitor::check_journal() {
  const Status status = node_.journal.check_file();
  const std::string failure = status ? "" : status.error().message;
  if (std::exchange(journal_failure_, failure) != failure) {
    if (status) {
      node_.logger.log_info("the journal file is usable again");
    } else {
      node_.logger.log_error("the journal has failed: {}", failure);
    }
  }
  const TimePoint now = node_.runtime.get_time();
  const Duration timeout = node_.pool.get_settings().detection.peer_timeout;
  if (status || !node_.is_in_sync()) last_safe_journal_time_ = now;
  if (now - last_safe_journal_time_ > timeout) {
    mirror_retry_time_ = now + kFailedJournalRetryPeriods * timeout;
  } else if (status || mirror_retry_time_ < now) {
    mirror_retry_time_.reset();
  }
}

void HealthMonitor::check_network() {
  const TimePoint now = node_.runtime.get_time();
  const proto::ControllerHealth health = describe_health();
  const proto::ControllerHealth& partner_health =
      partner_status_ ? partner_status_->health() : proto::ControllerHealth::default_instance();
  if (find_degradation(health, {}) || node_.speed->is_found_slow) degradation_time_ = now;
  const std::optional<std::string> degradation = find_degradation(health, partner_health);
  // Without the partner's view, the cause could be a part of the network that both share.
  if (degradation && (partner_status_ || network_impairment_.is_active())) {
    if (network_impairment_.record_symptom(*degradation, now)) {
      record_probe("health.network_impaired");
      node_.logger.log_warning("this controller is impaired: {}", *degradation);
      node_.logger.make_event_logger("").log_info(
          "paths to shelves: {}; to hosts: {}; peak traffic: {} MiB/s",
          describe_paths(health.shelf_paths()), describe_paths(health.host_paths()),
          traffic_.get_peak_bytes_per_second(TrafficMeter::Scope::kMainNetwork) / kMiB);
    }
  } else if (network_impairment_.can_end(now) &&
             has_recovered(health.shelf_paths(), partner_health.shelf_paths()) &&
             has_recovered(health.host_paths(), partner_health.host_paths())) {
    if (node_.is_owner() || has_passed_probe()) {
      network_impairment_.end(now);
      node_.logger.log_info("the network of this controller has recovered");
    } else {
      start_probe();
    }
  }
  if (find_owner_degradation()) start_probe();
}

void HealthMonitor::check_mirror() {
  const TimePoint now = node_.runtime.get_time();
  const uint64_t offset =
      std::exchange(sampled_head_offset_, node_.journal.get_ring().get_head().offset);
  mirror_history_.add_sample(/*has_progress=*/offset != sampled_head_offset_,
                             /*is_delayed=*/node_.is_waiting_for_mirror(offset));
  const proto::PathSummary link = meter_.summarize_paths(PeerKind::kPartner);
  const proto::PathSummary shelves = meter_.summarize_paths(PeerKind::kShelf);
  const bool is_partner_slow =
      mirror_history_.is_degraded() && mirror_history_.count_delays() >= kMinSlowMirrorDelayCount;
  const bool has_lossy_link =
      link.lossy_count() > 0 ||
      (partner_status_ && partner_status_->health().link_paths().lossy_count() > 0);
  const bool is_link_loaded =
      has_lossy_link || is_partner_impaired()
          ? is_send_or_receive_rate_sustained(TrafficMeter::Scope::kPairLink)
          : is_loaded(TrafficMeter::Scope::kPairLink);
  const bool is_delayed_by_load = is_link_loaded || is_congested(describe_health()) ||
                                  (partner_status_ && is_congested(partner_status_->health()));
  const size_t mirror_delay_count =
      std::max(meter_.get_max_delay_count(PeerKind::kPartner), mirror_history_.count_delays());
  const bool is_disk_log_faster =
      meter_.count_working_paths(PeerKind::kShelf, mirror_delay_count / kMinMirrorDelayFactor) >=
      kShelfMajority;
  if (has_lossy_link && !is_link_loaded && mirror_impairment_.is_active() &&
      now - mirror_impairment_.get_start_time() > kMirrorTrafficLifetime) {
    has_idle_link_lost_packets_ = true;
    mirror_impairment_.reset_hold_time();
  }
  if ((link.degraded_count() > 0 || is_partner_slow) && !is_delayed_by_load && is_disk_log_faster) {
    std::string symptom =
        link.degraded_count() > 0
            ? fmt::format("the link to {} loses or delays packets", get_partner_name())
            : fmt::format("{} acknowledges writes late", get_partner_name());
    if (mirror_impairment_.record_symptom(std::move(symptom), now)) {
      record_probe("health.mirror_impaired");
    }
  } else if (mirror_impairment_.can_end(now) &&
             (has_idle_link_lost_packets_ || !is_partner_impaired()) &&
             (link.unsound_count() == 0 || shelves.unsound_count() >= kShelfMajority)) {
    mirror_impairment_.end(now);
    has_idle_link_lost_packets_ = false;
  }
}

void HealthMonitor::start_probe() {
  const TimePoint now = node_.runtime.get_time();
  if (now >= next_probe_time_) {
    probe_retry_time_ = now + kProbeRetryInterval;
  } else if (probe_retry_time_ && now >= *probe_retry_time_ &&
             meter_.summarize_paths(PeerKind::kShelf).unsound_count() == 0) {
    probe_retry_time_.reset();
  } else {
    return;
  }
  next_probe_time_ = now + kProbeInterval;
  probe_task_ = run_probe();
}

Task<> HealthMonitor::run_probe() {
  record_probe("health.bandwidth_probed");
  probe_pass_time_.reset();
  const bool has_passed =
      co_await probe_shelf_bandwidth(node_.runtime, node_.shelves, *node_.running_probe_count);
  if (!has_passed) co_return;
  probe_pass_time_ = node_.runtime.get_time();
  probe_retry_time_.reset();
}

bool HealthMonitor::has_passed_probe() const {
  return probe_pass_time_ && node_.runtime.get_time() - *probe_pass_time_ < kProbeLifetime;
}

bool HealthMonitor::is_loaded(TrafficMeter::Scope scope) const {
  return traffic_.get_peak_bytes_per_second(scope) >= kLoadedBytesPerSecond;
}

bool HealthMonitor::is_rate_sustained(TrafficMeter::Scope scope,
                                      TrafficMeter::Direction direction) const {
  return traffic_.get_sustained_bytes_per_second(scope, direction) >= kLoadedBytesPerSecond;
}

bool HealthMonitor::is_send_or_receive_rate_sustained(TrafficMeter::Scope scope) const {
  return is_rate_sustained(scope, TrafficMeter::Direction::kSend) ||
         is_rate_sustained(scope, TrafficMeter::Direction::kReceive);
}

// A saturated link runs at its full rate, and TCP slows down before it loses much. Packet loss
// instead leaves the link idle while the connections wait for their timeouts.
bool HealthMonitor::can_load_explain(const proto::PathSummary& shelves,
                                     const proto::PathSummary& hosts) const {
  // A pair link that has no delays does not share a full queue with the other paths.
  const TrafficMeter::Scope scope =
      is_link_unsound() ? TrafficMeter::Scope::kBoth : TrafficMeter::Scope::kMainNetwork;
  if (!is_loaded(scope) || shelves.lossy_count() >= kShelfMajority) return false;
  if (shelves.stalling_count() >= kShelfMajority && !is_send_or_receive_rate_sustained(scope)) {
    return false;
  }
  return hosts.lossy_count() < kMinLossyHostCount || !is_half_of(hosts, hosts.lossy_count()) ||
         is_rate_sustained(scope, TrafficMeter::Direction::kSend);
}

std::optional<std::string> HealthMonitor::find_owner_degradation() const {
  if (!partner_status_ || partner_status_->role() != proto::PeerStatus::ROLE_SERVING ||
      node_.is_owner() || network_impairment_.is_active() || !journal_failure_.empty()) {
    return std::nullopt;
  }
  return find_degradation(partner_status_->health(), describe_health());
}

const std::string& HealthMonitor::get_partner_name() const {
  return node_.pool.get_pair().controllers[1 - node_.controller_index].name;
}

}  // namespace pairstore
