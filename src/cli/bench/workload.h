#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/types.h"

namespace pairstore {

// The parameters of one run of the load generator. docs/benchmarks.md describes them.
struct Workload {
  std::vector<std::string> volume_names;  // Empty selects scratch volumes.
  uint32_t scratch_volumes_per_pool = 1;
  uint64_t size_bytes = 0;  // The range used in each volume. 0 selects a default.
  bool may_overwrite = false;
  bool keeps_data = false;
  bool skips_prefill = false;

  Duration duration = std::chrono::seconds(10);
  double requests_per_second = 0;  // Of all hosts together. 0 selects a closed loop.
  double burst_factor = 1;
  // One for each named volume, or none. In an open loop they multiply the rates of its hosts.
  std::vector<double> volume_weights;
  double max_session_rate = 0;  // A busier host opens more sessions. 0 for one session per host.
  uint32_t queue_depth = 0;     // Per host. 0 selects a default.
  uint32_t host_count = 0;      // 0 selects a default.
  uint32_t thread_count = 0;    // 0 selects a default.

  uint64_t block_size = kBlockSize;
  double read_fraction = 0;
  bool is_sequential = false;
  bool is_skewed = false;
  uint32_t redundancy = 0;  // See fill_sectors().

  Duration timeout = std::chrono::seconds(30);
  Duration timeline_interval{};  // 0 disables the timeline.
  std::string history_path;      // Not empty in shared mode.

  [[nodiscard]] bool is_open_loop() const { return requests_per_second > 0; }
  [[nodiscard]] bool is_shared() const { return !history_path.empty(); }
  [[nodiscard]] bool is_read_only() const { return keeps_data && read_fraction == 1; }
  // Of a host that issues rate_share of all requests.
  [[nodiscard]] uint32_t count_sessions(double rate_share) const;
  [[nodiscard]] bool needs_prefill() const {
    return read_fraction > 0 && !is_shared() && !keeps_data && !skips_prefill;
  }
};

// Checks the sizes and durations, which the command line does not bound.
Status validate_workload(const Workload& workload);

// Returns workload with its default counts filled in, or an error if it does not fit volumes with
// these range sizes. Host i uses volume i modulo the number of volumes.
Result<Workload> resolve_workload(Workload workload, std::span<const uint64_t> range_sizes,
                                  uint32_t core_count);

}  // namespace pairstore
