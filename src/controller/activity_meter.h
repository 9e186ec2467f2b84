#pragma once

#include <absl/container/flat_hash_map.h>

#include "pool/access/host_table.h"
#include "pool/requests/reply_queue.h"
#include "pool/state/volume_catalog.h"
#include "protocol/activity.pb.h"

namespace pairstore {

// Counts one pool's recent requests by volume and host. It has no timer, so an idle pool pays
// nothing.
class ActivityMeter {
 public:
  // A report covers the last complete window and the current one.
  static constexpr Duration kWindowDuration = std::chrono::seconds(2);
  static constexpr size_t kMaxReportedCount = 1024;

  // Calls on_first_read once in each window for each volume and host that reads it.
  explicit ActivityMeter(TimePoint now, Callback<VolumeId, CredentialId> on_first_read = nullptr)
      : window_start_time_(now), on_first_read_(std::move(on_first_read)) {}

  // Requires that the request has succeeded, so that only existing volumes take memory.
  void record_reply(const RequestContext& context, TimePoint now);
  proto::ActivityReport make_report(const VolumeCatalog& catalog, const HostTable& hosts,
                                    TimePoint now);

 private:
  struct Transfers {
    uint64_t count = 0;
    uint64_t bytes = 0;
    Duration latency{};
  };
  struct Counters {
    void add_counters(const Counters& other);

    Transfers reads;
    Transfers writes;
    uint64_t other_count = 0;
    Duration max_latency{};
    uint64_t work = 0;
  };
  using Window = absl::flat_hash_map<std::pair<VolumeId, CredentialId>, Counters>;

  void advance_windows(TimePoint now);

  TimePoint window_start_time_;
  Callback<VolumeId, CredentialId> on_first_read_;
  Window current_window_;
  Window previous_window_;
};

}  // namespace pairstore
