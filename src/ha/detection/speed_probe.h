// The measurements of one round of a SpeedMonitor.
#pragma once

#include <atomic>
#include <deque>

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/pair.pb.h"
#include "runtime/cpu_probe.h"
#include "runtime/runtime.h"

namespace pairstore {

using Capacity = proto::SpeedReport::Capacity;

// The bytes of all network probes that the shelves have answered.
struct ProbeTraffic {
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
};

// Follows the CPU time and the traffic of all threads between probes.
class UsageMeter {
 public:
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(100);

  // cpu_probe is null in a simulation.
  UsageMeter(Runtime& runtime, const CpuProbe* cpu_probe)
      : runtime_(runtime), cpu_probe_(cpu_probe) {}

  // Call every kSampleInterval. Sets the used capacities of report, once it has enough samples.
  void add_sample(proto::SpeedReport& report);
  // Call after a probe, which is no usage. The traffic before it becomes the baseline.
  void discard_samples();
  // True if the last second's traffic is far below that of the seconds before.
  [[nodiscard]] bool has_traffic_dropped() const;

 private:
  struct Sample {
    TimePoint time;
    Duration process_time;
    TrafficSample traffic;
  };

  Runtime& runtime_;
  const CpuProbe* cpu_probe_;
  std::deque<Sample> samples_;
  double bytes_per_second_ = 0;  // In both directions.
  double baseline_bytes_per_second_ = 0;
};

// Follows the CPU time that a hypervisor withholds. Unlike a probe's figures, that costs the hosts
// nothing, and covers seconds.
class StolenTimeMeter {
 public:
  // Reads the machine's counters once per second, and then sets stolen_cpu_fraction of report.
  void add_sample(const CpuProbe& cpu_probe, TimePoint now, proto::SpeedReport& report);

 private:
  std::optional<TimePoint> sample_time_;
  std::deque<MachineCpuTicks> samples_;
};

// Both run beside the hosts' load, ask for the requested capacities of report, and set the probed
// and total ones.
Task<> probe_cpu_capacity(Clock& clock, CpuProbe& probe, proto::SpeedReport& report);
// Receives from the shelves and then sends to them, on connections of its own, which no slow disk
// holds up.
Task<> probe_network_capacity(Runtime& runtime, PoolLocator pool, ProbeTraffic& traffic,
                              proto::SpeedReport& report);

}  // namespace pairstore
