#pragma once

#include <list>

#include "base/lifetime_guard.h"
#include "runtime/linux/event_loop.h"
#include "runtime/linux/remote_stream.h"
#include "runtime/linux/socket_reference.h"

namespace pairstore {

// A Stream whose socket and TLS can move between its event loop and an I/O thread. The handler
// always runs on the event loop, so it gets no input after it has paused or destroyed the stream.
//
// A plaintext Unix socket returns to the event loop once its peer has shut it down. So the handler
// learns of that without a thread's delay, and can still reply after a half-close.
class MovableStream final : public Stream, private StreamHandler, private EventSource {
 public:
  using Registry = std::list<MovableStream*>;

  // registry holds this object for as long as it exists.
  MovableStream(EventLoop& loop, Registry& registry, std::unique_ptr<DetachableStream> stream,
                bool is_paused);
  MovableStream(const MovableStream&) = delete;
  MovableStream& operator=(const MovableStream&) = delete;
  ~MovableStream() override;

  void set_handler(StreamHandler& handler) override { handler_ = &handler; }
  void send(std::span<const ByteSpan> parts) override;
  [[nodiscard]] size_t get_queued_bytes() const override;
  [[nodiscard]] std::optional<size_t> find_unacknowledged_bytes() const override;
  void set_reading_paused(bool is_paused) override;
  [[nodiscard]] bool is_closed_by_peer() const override;
  [[nodiscard]] bool has_peer_read_all_output() override {
    return local_ && local_->has_peer_read_all_output();
  }
  [[nodiscard]] std::string get_peer_host() const override;
  [[nodiscard]] std::optional<uint64_t> get_key_id() const override {
    return local_ ? local_->get_key_id() : key_id_;
  }

  // Null for the event loop.
  [[nodiscard]] WorkerLoop* get_thread() const {
    return remote_ ? &remote_->get_thread() : nullptr;
  }
  // Does nothing unless the connection is established. Must not be called from a handler.
  void move_to_thread(WorkerLoop* thread);

  // A moving sum of the transferred bytes, in which each system call counts as further bytes.
  [[nodiscard]] uint64_t get_load() const { return load_; }
  void set_load(uint64_t load) { load_ = load; }

 private:
  // From local_.
  size_t handle_data(ByteSpan data) override;
  void handle_drain() override { handler_->handle_drain(); }
  void handle_close(const Error& error) override { handler_->handle_close(error); }

  void handle_events(uint32_t epoll_events) override;
  void flush_output() override;

  // Returns false if the descriptors are exhausted.
  bool watch_unix_socket(const FileDescriptor& socket);
  void close_unix_socket();
  void recall_stream();
  void adopt_stream(DetachedStream detached);
  void handle_remote_change();
  // These return false if the handler has destroyed this object.
  bool deliver_chunk(InputChunk& chunk);
  bool deliver_buffered_input();
  void update_read_ahead() { read_ahead_.set_bytes(is_paused_ ? input_->get_size() : 0); }
  [[nodiscard]] bool must_report_close(bool has_remote_input) const;

  EventLoop& loop_;
  Registry& registry_;
  Registry::iterator registry_entry_;
  StreamHandler* handler_ = nullptr;
  bool is_paused_;
  bool has_peer_shut_down_ = false;
  uint64_t load_ = 0;
  std::unique_ptr<DetachableStream> local_;  // Null unless the socket is on the event loop.

  // The remaining members apply while local_ is null.
  std::optional<RemoteStream> remote_;
  FileDescriptor unix_socket_;  // A duplicate, if it is a plaintext Unix socket.
  SocketReference remote_socket_;
  std::string peer_host_;
  std::optional<uint64_t> key_id_;
  OutputBatch output_;                // Of this iteration.
  std::shared_ptr<ByteQueue> input_;  // Shared, because handle_data() may destroy this object.
  ReadAheadMeter::Charge read_ahead_;
  std::optional<Error> close_error_;  // Until it is reported.
  std::unique_ptr<Timer> change_timer_;
  bool has_resumed_ = false;  // input_ must be presented again.
  bool is_drain_expected_ = false;
  bool is_drain_urgent_ = false;
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
