#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "protocol/connection.h"
#include "protocol/shelf_protocol.h"

namespace pairstore {

// A request that awaits its reply.
struct ReceivedShelfRequest : ShelfRequest {
  uint64_t connection_id;
  size_t reserved_bytes;                  // Its share of the connection's limit.
  std::optional<LsnRange> searched_lsns;  // Set in the kRead that executes a kSearchLog.
};

inline bool is_data_transfer(const ShelfRequest& request) {
  return request.disk_index >= kFirstDataDiskIndex &&
         (request.opcode == ShelfOpcode::kRead || request.opcode == ShelfOpcode::kWrite ||
          request.opcode == ShelfOpcode::kWriteDurable);
}

// A request that waits in a queue, with a copy of its payload.
struct QueuedShelfRequest {
  ReceivedShelfRequest request;
  Bytes payload;
};

inline void erase_requests(std::deque<QueuedShelfRequest>& queue, uint64_t connection_id) {
  std::erase_if(queue, [connection_id](const QueuedShelfRequest& entry) {
    return entry.request.connection_id == connection_id;
  });
}

// A shelf's connections. Parses requests, sends replies, and stops reading from a connection that
// has too much outstanding.
class ShelfConnections {
 public:
  static constexpr size_t kMaxOutstandingRequestCount = 1024;
  // Of payloads, expected read data and unsent replies.
  static constexpr size_t kMaxOutstandingBytes = 16 * kMiB;

  class Handler {
   public:
    virtual ~Handler() = default;
    // Each request needs one send_reply(), unless its connection closes.
    virtual void handle_request(const ReceivedShelfRequest& request, ByteSpan payload) = 0;
    virtual void handle_disconnect(uint64_t connection_id) = 0;
  };

  using ReleaseCallback = Callback<PortableConnection>;

  explicit ShelfConnections(Handler& handler, uint64_t first_connection_id = 0)
      : handler_(handler), next_connection_id_(first_connection_id) {}

  // Stops reading from the connection, and passes it to on_release once its requests are answered.
  // Does nothing if it has used the mailbox or the log, or is being released. clock is the loop's.
  void release_connection(uint64_t connection_id, Clock& clock, ReleaseCallback on_release);
  [[nodiscard]] size_t get_connection_count() const { return entries_.size(); }

  void add_connection(Service service, std::unique_ptr<Connection> connection);
  // After a failure the connection is closed, and its client opens another.
  void resume_released_connection(Runtime& runtime, PortableConnection connection);
  // No request is delivered before this call.
  void start_reading();
  // Does nothing if the connection has closed.
  void send_reply(const ReceivedShelfRequest& request, Epoch reserved_epoch,
                  const Result<ByteSpan>& result);
  // Applies to each connection with a request that was already outstanding at the previous call.
  // Sends it a progress notice, or closes it if disk_status is an error.
  void report_progress(const Status& disk_status);

 private:
  struct Entry {
    std::unique_ptr<Connection> connection;
    absl::btree_multiset<uint64_t> outstanding_ids;  // A client numbers its requests in order.
    size_t outstanding_bytes = 0;
    uint64_t max_reported_id = 0;  // The last outstanding ID at the previous report_progress().
    bool has_control_request = false;
    ReleaseCallback on_release;  // Set while it awaits its release.
  };

  void handle_frame(uint64_t connection_id, FrameType type, ByteSpan body);
  void close_connection(uint64_t connection_id, Error error);
  void update_backpressure(const Entry& entry) const;

  void release_idle_connections();

  Handler& handler_;
  std::map<uint64_t, Entry> entries_;
  uint64_t next_connection_id_;
  bool is_reading_ = false;

  std::unique_ptr<Timer> release_timer_;
};

}  // namespace pairstore
