#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"

namespace pairstore::nbd {

// Orders the connections of one export, on whichever event loops. Thread-safe.
//
// A connection ends when its client closes it, shuts it down or sends NBD_CMD_DISC. The client may
// then write the same blocks on another. So a request waits until each connection that has ended
// before the request's own has no write left. That order is total, and excludes a deadlock.
class ConnectionOrder {
 public:
  virtual ~ConnectionOrder() = default;

  // Another gateway may have written the volume. See SiblingWatch::is_superseded().
  void record_resumption();

 protected:
  using ConnectionId = uint64_t;

  // Returns the connections that their clients have closed or shut down since the last call, in
  // the order of those events. Calls do not overlap.
  virtual std::vector<ConnectionId> take_hangups() { return {}; }

 private:
  friend class SiblingWatch;

  struct Connection {
    bool has_hung_up = false;
    bool is_superseded = false;
  };

  // These require mutex_.
  void collect_hangups();
  void append_ended(ConnectionId id);

  std::mutex mutex_;
  ConnectionId last_id_ = 0;
  std::map<ConnectionId, Connection> connections_;  // Those that may still apply a write.
  std::atomic<size_t> connection_count_ = 0;        // The size of connections_.
  std::vector<ConnectionId> ended_ids_;             // Of connections_, in the order of their ends.
};

// One connection's entry in a ConnectionOrder. It must precede the client's first request, and is
// used by one thread at a time. Each answer covers every hang-up that precedes the call.
class SiblingWatch {
 public:
  explicit SiblingWatch(std::shared_ptr<ConnectionOrder> order);
  SiblingWatch(const SiblingWatch&) = delete;
  SiblingWatch& operator=(const SiblingWatch&) = delete;
  virtual ~SiblingWatch() { remove_connection(); }

  [[nodiscard]] uint64_t get_id() const { return id_; }
  // True while this connection must start no request.
  [[nodiscard]] bool has_ending_sibling() const;
  // True if the client has closed this connection or shut it down, so that its input is complete.
  [[nodiscard]] bool has_hung_up() const { return get_connection().has_hung_up; }
  // The same, as of the last has_ending_sibling(), and false without siblings. Needs no system
  // call.
  [[nodiscard]] bool has_reported_hangup() const;
  // True if that preceded a call of ConnectionOrder::record_resumption().
  [[nodiscard]] bool is_superseded() const { return get_connection().is_superseded; }
  // Returns a copy of the input that the connection's stream has yet to receive.
  [[nodiscard]] virtual Bytes peek_input() const { return {}; }
  // This connection reads no further request.
  void record_stop();
  // The pool has answered all its writes.
  void record_end() {
    remove_connection();
    release_socket();
  }

 private:
  virtual void release_socket() {}
  void remove_connection();
  [[nodiscard]] ConnectionOrder::Connection get_connection() const;

  std::shared_ptr<ConnectionOrder> order_;
  uint64_t id_ = 0;
};

}  // namespace pairstore::nbd
