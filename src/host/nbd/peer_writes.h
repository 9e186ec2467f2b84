#pragma once

#include "base/bytes.h"
#include "base/types.h"

namespace pairstore::nbd {

// A write counts as the retry of an equal one that may have been sent at least this much earlier.
inline constexpr Duration kMinRetryDelay = std::chrono::milliseconds(500);

// What the gateways of one machine that write one volume tell each other. The others are the peers.
// A peer is delayed while it may hold a write that is older than kMinRetryDelay.
class PeerWrites {
 public:
  virtual ~PeerWrites() = default;

  // This gateway has finished every write that was sent to it before time.
  virtual void publish_progress(TimePoint time) = 0;
  // Must be called when this gateway's session may write again, before it does.
  virtual void publish_resumption() = 0;
  // Tells the delayed peers of a write that the pool has applied after receive_time. The result
  // rises whenever an attach must suspend the peers' sessions before the write is answered.
  virtual uint64_t report_write(uint64_t offset, uint64_t length, ByteSpan data,
                                TimePoint receive_time) = 0;

  // These return the latest receive_time among the peers' reports as of the last publication, or
  // TimePoint() if there is none: of all, of those with digest, and of those that did not fit.
  [[nodiscard]] virtual TimePoint get_last_report_time() const = 0;
  [[nodiscard]] virtual TimePoint find_report_time(uint64_t digest) const = 0;
  [[nodiscard]] virtual TimePoint get_lost_report_time() const = 0;
};

}  // namespace pairstore::nbd
