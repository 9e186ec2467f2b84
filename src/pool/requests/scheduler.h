#pragma once

#include <map>

#include "pool/requests/fair_queue.h"
#include "pool/requests/journal_pacer.h"
#include "pool/requests/read_path.h"
#include "pool/requests/request_windows.h"
#include "pool/requests/volume_limit.h"
#include "pool/requests/volume_loads.h"
#include "pool/requests/write_path.h"

namespace pairstore {

// A stock host times out and resets its connection, so a limit delays its commands at most this
// long.
inline constexpr Duration kMaxStockHostDelay = std::chrono::seconds(9);

// Decides when each request starts. A request that must wait does so in one FairQueue, that of the
// journal or that of the store, and try_start_request() lists every reason. Any other request is
// executed inside submit_request(), and its payload is not copied.
class Scheduler {
 public:
  struct Dependencies {
    Clock& clock;
    const PoolState& state;
    const JournalWriter& writer;
    Checkpointer& checkpointer;
    const ExportTracker& exports;
    ReadPath& read_path;
    WritePath& write_path;
    ReplyQueue& replies;
  };

  explicit Scheduler(const Dependencies& dependencies);

  // For all opcodes but kKeepalive and kMoveQuery. Returns true if it has set
  // RequestContext::is_exempt_from_flow_control for the reply.
  bool submit_request(const RequestContext& context, RequestPayload payload);
  // Answers the connection's waiting requests with kCancelled, after the call has returned.
  void cancel_requests(uint64_t connection_id);
  // Call for every reply.
  void handle_reply(const RequestContext& context);
  void handle_checkpoint();
  // Tries all waiting requests again, from the event loop. Call when a reason to wait may have
  // ended.
  void schedule_retry();
  // While paused, nothing is journaled.
  void set_paused(bool is_paused);

  // True if writes have recently waited for the checkpoints. A backlog alone delays none.
  [[nodiscard]] bool is_pacing_writes() const;
  // Returns the volumes whose limits have recently yielded to a stock host.
  [[nodiscard]] std::vector<VolumeId> list_yielding_volumes() const;

 private:
  // The journal or the store. Reads must not wait for a full journal.
  struct Resource {
    FairQueue queue;
    ThroughputWindow throughput_window;
    std::array<LatencyWindow, 2> latency_windows;  // By RequestCost::is_large.
    uint64_t unrestricted_work = 0;                // In flight outside the latency windows.
    bool is_stopped = false;                       // The first waiting request has got kStop.
    bool is_deferred = false;                      // The last iteration has reached its work limit.
    TimePoint window_start_time;                   // Earlier requests are not in the windows.
  };

  Resource& get_resource(const RequestCost& cost) { return cost.uses_journal ? journal_ : store_; }
  [[nodiscard]] RequestClass classify_request(const RequestContext& context) const;
  // Returns null if no limit applies to the request.
  VolumeLimit* find_limit(const RequestContext& context);
  // Returns nullopt if the limit allows the request, which has waiting_count requests of its flow
  // before it.
  std::optional<Attempt> check_limit(const QueuedRequest& request, VolumeLimit& limit,
                                     size_t waiting_count);
  // For a request that its limit allows. is_arrival means that it is not in the queue.
  Attempt try_start_request(QueuedRequest& request, VolumeLimit* limit, bool is_arrival);
  [[nodiscard]] bool is_write_suspended(const HostRequest& request) const;
  [[nodiscard]] bool must_wait_for_import(const HostRequest& request) const;
  std::optional<Attempt> check_journal(const QueuedRequest& request, bool is_overtaking,
                                       bool is_bulk);
  AdmissionResult execute_request(const QueuedRequest& request, const RequestCost& cost);
  // Returns the bytes per second below which pacing must not fall after this request, or 0.
  [[nodiscard]] uint64_t get_min_rate(const RequestContext& context) const;
  void charge_pacers(uint64_t size_bytes, bool is_bulk, uint64_t min_bytes_per_second);
  void remove_from_windows(const RequestContext& context, const RequestCost& cost);

  void start_waiting_requests();
  void start_waiting_requests(Resource& resource);
  void remove_cancelled_requests();
  void schedule_start(TimePoint time = TimePoint::min());

  Dependencies dependencies_;
  Clock& clock_;
  const VolumeCatalog& catalog_;

  Resource journal_;
  Resource store_;
  std::map<VolumeId, VolumeLimit> limits_;
  VolumeLoads loads_;
  JournalPacer pacer_;
  JournalPacer bulk_pacer_;  // For the bulk writes of volumes with a lighter neighbour.
  std::optional<TimePoint> pacing_end_time_;  // Of the last delay by either pacer.
  bool is_paused_ = false;
  bool is_retry_due_ = false;

  uint64_t arrival_count_ = 0;
  // By connection ID: the requests with a lower arrival_index are cancelled.
  absl::flat_hash_map<uint64_t, uint64_t> cancelled_before_;
  TimePoint timer_expiry_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace pairstore
