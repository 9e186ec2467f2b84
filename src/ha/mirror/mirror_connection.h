#pragma once

#include "base/lifetime_guard.h"
#include "ha/mirror/mirror_protocol.h"
#include "journal/journal_ring.h"
#include "protocol/connection.h"

namespace pairstore {

struct MirrorFrame {
  FrameType type;
  ByteSpan body;
  uint64_t stored_size = 0;  // body lacks so many final bytes of an append, which are in the ring.
};

// Either end of a mirror connection, which moves between the loop and a log thread. That thread
// encrypts the ring's bytes in place, stores most received ones in the ring, and passes copies of
// the rest to the loop. All methods and callbacks run on the loop.
class MirrorConnection {
 public:
  // See ConnectionCallbacks.
  struct Callbacks {
    Callback<const MirrorFrame&> on_frame;
    Callback<const Error&> on_close;
    Callback<> on_drain;  // Optional.
  };

  MirrorConnection(Runtime& runtime, JournalRing& ring, std::unique_ptr<Connection> connection,
                   Callbacks callbacks);
  MirrorConnection(const MirrorConnection&) = delete;
  MirrorConnection& operator=(const MirrorConnection&) = delete;
  ~MirrorConnection();

  // Moves the connection to thread, or to the loop if that is null, unless it is closing or still
  // moving. Requires that a frame has arrived, and must not be called from a callback.
  void move_to_thread(WorkerLoop* thread);
  // From its next move on, a thread stores appends through window.
  void set_store_window(std::shared_ptr<RingStoreWindow> window) { window_ = std::move(window); }
  // Returns null while the connection is on a thread.
  [[nodiscard]] Connection* find_local_connection() const { return local_.get(); }

  // bytes is the ring's memory at append.offset, or empty.
  void send_append(const MirrorAppend& append, ByteSpan bytes);
  // For small frames, which get_queued_bytes() does not count on a thread.
  void send_frame(FrameType type, Bytes body);
  void close_with_error(Error error);
  // On a thread, this includes all that was sent since the queue was last reported empty.
  [[nodiscard]] uint64_t get_queued_bytes() const;

 private:
  // Only for the thread.
  struct Remote {
    std::unique_ptr<Connection> connection;  // Null if it could not be resumed.
    uint64_t sent_bytes = 0;
    uint64_t undelivered_bytes = 0;  // Of received frames, until the loop has confirmed them.
  };

  void set_local_connection(std::unique_ptr<Connection> connection);
  void move_from_loop(WorkerLoop& thread);
  void move_to_loop();
  // Lets the thread receive further frames.
  void confirm_delivery(size_t size_bytes);
  // The result runs on thread.
  ConnectionCallbacks make_remote_callbacks(WorkerLoop& thread, Remote& remote);

  Runtime& runtime_;
  JournalRing& ring_;
  std::shared_ptr<RingStoreWindow> window_;
  std::shared_ptr<Callbacks> callbacks_;  // Shared, because each may destroy this object.
  std::unique_ptr<Connection> local_;
  WorkerLoop* thread_ = nullptr;  // Set while remote_ has the connection.
  std::unique_ptr<Remote> remote_;
  bool is_returning_ = false;  // Frames that the thread has received may await their delivery.
  uint64_t posted_bytes_ = 0;  // Comparable to Remote::sent_bytes.
  uint64_t drained_bytes_ = 0;
  uint64_t unconfirmed_bytes_ = 0;  // Delivered, but still in Remote::undelivered_bytes.
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
