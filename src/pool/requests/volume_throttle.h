#pragma once

#include <map>

#include "pool/requests/fair_queue.h"
#include "pool/state/volume_catalog.h"
#include "runtime/clock.h"

namespace pairstore {

// Delays the reads and writes of volumes that exceed their IOPS or bandwidth limit.
class VolumeThrottle {
 public:
  using Dispatcher = Callback<const RequestContext&, ByteSpan /*payload*/>;

  VolumeThrottle(Clock& clock, const VolumeCatalog& catalog, Dispatcher dispatch)
      : clock_(clock), catalog_(catalog), dispatch_(std::move(dispatch)) {}

  // Dispatches the request now or later. Each volume's requests stay in order.
  void submit_request(const RequestContext& context, ByteSpan payload);

 private:
  struct Bucket {
    TimePoint next_dispatch_time;
    std::deque<QueuedRequest> requests;
    std::unique_ptr<Timer> timer;
  };

  // Returns the time that the request takes at the volume's current limits.
  [[nodiscard]] Duration get_cost(const HostRequest& request) const;
  void dispatch_due_requests(VolumeId volume_id);

  Clock& clock_;
  const VolumeCatalog& catalog_;
  Dispatcher dispatch_;
  std::map<VolumeId, Bucket> buckets_;  // Of the limited volumes that were recently active.
};

}  // namespace pairstore
