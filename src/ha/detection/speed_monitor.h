// Finds a partner that runs, but is much slower than this controller. See "Slow controllers" in
// docs/detection.md.
#pragma once

#include <atomic>
#include <mutex>

#include "ha/detection/impairment.h"
#include "ha/detection/partner_monitor.h"
#include "ha/detection/speed_probe.h"
#include "ha/detection/speed_rules.h"

namespace pairstore {

// What the SpeedMonitors of a controller's pools share. Thread-safe, except for cpu_probe, which
// only the first pool uses.
class SharedSpeedState {
 public:
  explicit SharedSpeedState(std::unique_ptr<CpuProbe> probe = nullptr)
      : cpu_probe(std::move(probe)) {}

  // Returns why the partner is slow, or an empty string.
  [[nodiscard]] std::string get_verdict() const {
    const std::lock_guard lock(mutex_);
    return verdict_;
  }
  void set_verdict(std::string verdict) {
    const std::lock_guard lock(mutex_);
    verdict_ = std::move(verdict);
  }

  std::unique_ptr<CpuProbe> cpu_probe;  // Null in a simulation.
  ProbeTraffic probe_traffic;
  std::atomic<size_t> delayed_pool_count = 0;
  std::atomic<size_t> late_loop_count = 0;
  // The partner has found this controller slow in the last rounds, and may take its pools.
  std::atomic<bool> is_found_slow = false;
  // The partner's process, once it is known to be fast enough, or slow.
  std::atomic<uint64_t> probed_incarnation = 0;

 private:
  mutable std::mutex mutex_;
  std::string verdict_;
};

// Delays do not show whether a controller is slow or its load is too high. So they only start a
// round, in which both controllers run the same probes at the same time.
class SpeedMonitor {
 public:
  struct Dependencies {
    Runtime& runtime;
    PoolLocator pool;
    std::string partner_name;
    const PartnerMonitor& partner;
    Logger logger;
    std::shared_ptr<SharedSpeedState> shared;
    std::function<bool()> has_traffic;
    std::function<bool()> is_network_impaired;
    std::function<uint64_t()> get_head_offset;
    // True if this controller serves the pool, and has not committed the records before the offset
    // or paces its hosts.
    std::function<bool(uint64_t)> are_writes_waiting;
  };

  explicit SpeedMonitor(Dependencies dependencies);

  // Null except in the first pool, which runs the rounds.
  [[nodiscard]] const proto::SpeedReport* find_report() const {
    return node_.pool.pool_index == 0 ? &report_ : nullptr;
  }
  // True for a few seconds at most, while a partner that has started under load is probed.
  [[nodiscard]] bool is_partner_unproven() const;

 private:
  static constexpr int kMaxHoldFactor = 64;

  struct Comparison {
    proto::SpeedReport own;
    proto::SpeedReport partner;
  };

  Task<> sample_delays();
  void sample_usage();
  Task<> run_rounds();
  // Returns the request of a round that is due.
  std::optional<proto::SpeedReport> plan_round(const proto::SpeedReport& partner);
  Task<> run_round(proto::SpeedReport request, bool is_initiator);
  void evaluate_round(const proto::SpeedReport& partner);
  void evaluate_comparison(const proto::SpeedReport& partner);
  void record_verdict(const std::string& resource);
  void end_verdict();

  Dependencies node_;
  uint64_t partner_incarnation_ = 0;
  TimePoint partner_start_time_;  // When this pool first heard from partner_incarnation_.
  // When it last had a hang of its loops, or no shelf majority.
  std::optional<TimePoint> partner_outage_time_;

  // The rest is for the first pool.
  UsageMeter usage_;
  StolenTimeMeter stolen_time_;
  proto::SpeedReport report_;
  SpeedSuspicion suspicion_ = SpeedSuspicion::kNone;
  std::optional<Comparison> slow_round_;  // The last one, while the partner is or may be slow.
  bool has_partner_sped_up_ = false;
  TimePoint last_round_time_;
  TimePoint last_comparison_time_;
  Duration comparison_interval_{};
  Impairment impairment_;

  Task<> sampling_task_;
  Task<> round_task_;
};

}  // namespace pairstore
