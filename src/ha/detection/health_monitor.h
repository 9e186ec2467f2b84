#pragma once

#include <atomic>

#include "ha/detection/impairment.h"
#include "ha/detection/partner_monitor.h"
#include "ha/detection/path_meter.h"
#include "ha/detection/speed_monitor.h"
#include "ha/detection/traffic_meter.h"
#include "journal/journal_region.h"
#include "runtime/condition.h"
#include "shelf/client/shelf_client.h"

namespace pairstore {

// Detects the faults that leave a controller running: a lossy or slow network, a slow mirror, and
// a failed journal file. See "Impaired controllers" in docs/detection.md. Its verdicts only start
// procedures that are safe at any time.
class HealthMonitor {
 public:
  struct Dependencies {
    Runtime& runtime;
    PoolLocator pool;
    size_t controller_index;
    const JournalRegion& journal;
    ShelfClients& shelves;
    const PartnerMonitor& partner;
    Logger logger;
    std::function<bool()> is_owner;    // Taking the pool counts.
    std::function<bool()> is_in_sync;  // Of an owner.
    // True if only the mirror keeps the records up to the offset from being committed.
    std::function<bool(uint64_t)> is_waiting_for_mirror;
    std::function<bool(uint64_t)> are_writes_waiting;  // See SpeedMonitor::Dependencies.
    std::shared_ptr<SharedSpeedState> speed;
    // See probe_shelf_bandwidth().
    std::shared_ptr<std::atomic<size_t>> running_probe_count;
  };

  explicit HealthMonitor(Dependencies dependencies);

  // For the heartbeat and for `status`.
  [[nodiscard]] proto::ControllerHealth describe_health() const;
  [[nodiscard]] const std::string& get_journal_failure() const { return journal_failure_; }
  // True if the partner would be right to take the pool, by any status that it may still use.
  [[nodiscard]] bool has_degraded_network() const;
  // True if the pair link has recently lost or delayed packets.
  [[nodiscard]] bool is_link_unsound() const {
    return meter_.summarize_paths(PeerKind::kPartner).unsound_count() > 0;
  }
  [[nodiscard]] bool is_partner_impaired() const;
  // True if the partner's datagrams are lost on both networks, and this controller's paths to the
  // shelves show that the cause is neither here nor in a part of the network that both share.
  [[nodiscard]] bool is_partner_losing_packets() const;
  // Return why an owner must not, or had better not, use the mirror, or an empty string.
  [[nodiscard]] std::string describe_mirror_failure() const;
  [[nodiscard]] std::string describe_slow_mirror() const;
  [[nodiscard]] bool is_resync_deferred() const {
    return speed_monitor_ && speed_monitor_->is_partner_unproven();
  }
  // Returns why this standby would serve the pool faster than its running owner, once per probe.
  [[nodiscard]] std::optional<std::string> take_takeover_reason(Epoch epoch);

 private:
  void handle_tick();
  void update_partner_health();
  void check_journal();
  void check_network();
  void check_mirror();
  void start_probe();
  Task<> run_probe();
  [[nodiscard]] bool has_passed_probe() const;
  [[nodiscard]] bool is_loaded(TrafficMeter::Scope scope) const;
  [[nodiscard]] bool is_rate_sustained(TrafficMeter::Scope scope,
                                       TrafficMeter::Direction direction) const;
  [[nodiscard]] bool is_send_or_receive_rate_sustained(TrafficMeter::Scope scope) const;
  [[nodiscard]] bool can_load_explain(const proto::PathSummary& shelves,
                                      const proto::PathSummary& hosts) const;
  // Describes how the paths of a serving partner are worse than this controller's, if they are.
  [[nodiscard]] std::optional<std::string> find_owner_degradation() const;
  [[nodiscard]] const std::string& get_partner_name() const;

  Dependencies node_;
  PathMeter meter_;
  TrafficMeter traffic_;
  // The partner's last heartbeat. On a lossy link it stays usable after the link counts as silent.
  std::optional<proto::PeerStatus> partner_status_;
  TimePoint partner_status_time_;
  // When a serving partner last reported that every host reaches this controller.
  std::optional<TimePoint> host_confirmation_time_;
  std::optional<TimePoint> degradation_time_;  // Of the last sample that showed a degraded network.
  std::string journal_failure_;
  TimePoint last_safe_journal_time_;  // When a failed journal last did not count as a copy.
  std::optional<TimePoint> mirror_retry_time_;
  Impairment network_impairment_;
  Impairment mirror_impairment_;
  // True if the link has lost heartbeats during mirror_impairment_, when it carries nothing else.
  bool has_idle_link_lost_packets_ = false;
  PathHistory mirror_history_;
  uint64_t sampled_head_offset_ = 0;
  std::optional<TimePoint> probe_pass_time_;
  TimePoint next_probe_time_;
  std::optional<TimePoint> probe_retry_time_;
  Task<> probe_task_;
  std::optional<SpeedMonitor> speed_monitor_;  // With detection.compare_speed.
  PeriodicTimer tick_timer_;
};

}  // namespace pairstore
