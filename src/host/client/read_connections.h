#pragma once

#include <list>

#include "protocol/connection.h"
#include "protocol/host.pb.h"
#include "protocol/host_protocol.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Further connections to a pool's owner, over which a busy client spreads its reads, because one
// connection has one thread of the controller. Their number follows the rate of reads, so a pool
// gets only a few however many clients it has. They last for one epoch, and never reconnect.
class ReadConnections {
 public:
  static constexpr size_t kMaxCount = 3;

  // Called from the event loop. None may destroy the ReadConnections.
  struct Callbacks {
    // Returns null if no further connection may be opened.
    std::function<std::unique_ptr<Connection>()> open_connection;
    // True if the announcement is that of the current owner and epoch.
    std::function<bool(const proto::OwnerAnnouncement&)> is_current_owner;
    Callback<const HostReply&, ByteSpan /*payload*/> on_reply;
    // The connections have closed. The reads that were sent on them will not be answered.
    Callback<> on_failure;
  };

  ReadConnections(Clock& clock, Callbacks callbacks)
      : clock_(clock), callbacks_(std::move(callbacks)) {}

  // Call for each kRead. Returns false if the caller must send it on its own connection.
  bool try_send_read(const HostRequest& request);
  // Sends keepalives, and closes the connections if they are unused or one exceeds timeout.
  void handle_tick(Duration interval, Duration timeout);
  // For a new owner, epoch or path. No callback follows for the reads that have been sent.
  void close_connections();

 private:
  struct Entry {
    std::unique_ptr<Connection> connection;
    InactivityTimer inactivity;
    bool is_ready = false;  // The owner has announced itself on it.
  };

  void update_used_count();
  void handle_frame(Entry& entry, FrameType type, ByteSpan body);
  void handle_failure();

  Clock& clock_;
  Callbacks callbacks_;
  std::list<Entry> entries_;
  size_t used_count_ = 0;  // The first entries, which get new reads once they are ready.
  uint64_t load_ = 0;      // Since window_start_time_.
  TimePoint window_start_time_;
  TimePoint used_count_expiry_time_;
  TimePoint next_attempt_time_;
  size_t unanswered_count_ = 0;
};

}  // namespace pairstore
