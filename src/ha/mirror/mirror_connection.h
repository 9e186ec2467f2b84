#pragma once

#include "base/lifetime_guard.h"
#include "ha/mirror/mirror_protocol.h"
#include "journal/journal_ring.h"
#include "protocol/connection.h"

namespace pairstore {

// The owner's end of a mirror connection, which moves between the loop and a log thread. That
// thread encrypts the ring's bytes in place. All methods and callbacks run on the loop.
class MirrorConnection {
 public:
  // callbacks.admit_frame is not used.
  MirrorConnection(Runtime& runtime, JournalRing& ring, std::unique_ptr<Connection> connection,
                   ConnectionCallbacks callbacks);
  MirrorConnection(const MirrorConnection&) = delete;
  MirrorConnection& operator=(const MirrorConnection&) = delete;
  ~MirrorConnection();

  // Moves the connection to thread, or to the loop if that is null, unless it is closing or still
  // moving. Requires that a frame has arrived, and must not be called from a callback.
  void move_to_thread(WorkerLoop* thread);
  // Returns null while the connection is on a thread.
  [[nodiscard]] Connection* find_local_connection() const { return local_.get(); }

  // bytes is the ring's memory at append.offset, or empty.
  void send_append(const MirrorAppend& append, ByteSpan bytes);
  void close_with_error(Error error);
  // On a thread, this includes all that was sent since the queue was last reported empty.
  [[nodiscard]] uint64_t get_queued_bytes() const;

 private:
  // Only for the thread.
  struct Remote {
    std::unique_ptr<Connection> connection;  // Null if it could not be resumed.
    uint64_t sent_bytes = 0;
  };

  void set_local_connection(std::unique_ptr<Connection> connection);
  void move_from_loop(WorkerLoop& thread);
  void move_to_loop();
  // The result runs on thread.
  ConnectionCallbacks make_remote_callbacks(WorkerLoop& thread, Remote& remote);

  Runtime& runtime_;
  JournalRing& ring_;
  std::shared_ptr<ConnectionCallbacks> callbacks_;  // Shared, because each may destroy this object.
  std::unique_ptr<Connection> local_;
  WorkerLoop* thread_ = nullptr;  // Set while remote_ has the connection.
  std::unique_ptr<Remote> remote_;
  bool is_returning_ = false;  // Frames that the thread has received may await their delivery.
  uint64_t posted_bytes_ = 0;  // Comparable to Remote::sent_bytes.
  uint64_t drained_bytes_ = 0;
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
