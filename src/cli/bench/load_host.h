#pragma once

#include <atomic>
#include <memory>

#include "cli/bench/load_statistics.h"
#include "cli/bench/request_buffers.h"
#include "cli/bench/verifier.h"
#include "cli/bench/workload.h"
#include "host/client/cluster_client.h"

namespace pairstore {

// A volume under load. Shared by its hosts, on any threads.
struct LoadVolume {
  VolumeDescription description;
  uint32_t index = 0;
  uint64_t block_count = 0;  // In the range that the run uses.
  std::unique_ptr<Verifier> verifier;
  std::atomic<uint64_t> scan_cursor = 0;
  std::atomic<uint64_t> prefill_cursor = 0;
  std::atomic<uint64_t> read_back_cursor = 0;
};

// What the hosts of one thread share.
struct LoadContext {
  Runtime& runtime;
  const Workload& workload;
  LoadStatistics& statistics;
  RequestBuffers& buffers;
  // Ends the scan, the prefill and the timed phase on every thread. A failed request sets it.
  std::atomic<bool>& should_stop;
};

// One host, with its own session and connections, that sends verified requests to one volume.
class LoadHost {
 public:
  LoadHost(const LoadContext& context, uint32_t index, LoadVolume& volume,
           std::unique_ptr<PoolClient> client);

  // Takes the writer claim, which the first write would otherwise do.
  Task<> claim_volume();
  Task<> open_session();
  Task<> close_session();
  // The hosts of a volume divide the work of each of these three between them.
  Task<> scan_volume() { return sweep_volume(Sweep::kScan, volume_.scan_cursor); }
  Task<> prefill_volume() { return sweep_volume(Sweep::kPrefill, volume_.prefill_cursor); }
  Task<> read_back_volume() { return sweep_volume(Sweep::kReadBack, volume_.read_back_cursor); }

  // Allocates the buffers that the writes in a backlog of an open loop at rate_share of the
  // workload's rate would use, so that their page faults do not lengthen it.
  Task<> allocate_buffers(double rate_share);

  // The caller sets is_write, offset, length and on_complete. Counts errors and mismatches.
  void send_request(LoadRequest& request);

  [[nodiscard]] const LoadContext& get_context() const { return context_; }
  [[nodiscard]] uint32_t get_index() const { return index_; }
  [[nodiscard]] const LoadVolume& get_volume() const { return volume_; }

 private:
  enum class Sweep : uint8_t { kScan, kPrefill, kReadBack };

  Task<> sweep_volume(Sweep sweep, std::atomic<uint64_t>& cursor);
  void finish_request(LoadRequest& request, const Status& status);
  void record_error(const Error& error);
  void add_failure_message(const Error& error);

  LoadContext context_;
  uint32_t index_;
  LoadVolume& volume_;
  std::unique_ptr<PoolClient> client_;
  FastRandom random_;
};

}  // namespace pairstore
