#include "ha/mirror/mirror_connection.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// A thread stops receiving while the loop has this much to deliver.
constexpr uint64_t kMaxUndeliveredBytes = 2 * kMiB;
constexpr uint64_t kMinConfirmedBytes = kMaxUndeliveredBytes / 4;

void send_append_frame(Connection& connection, const MirrorAppend& append, ByteSpan bytes) {
  connection.send_frame(FrameType::kMirrorAppend, {view_struct_bytes(append), bytes});
}

// Returns the number of final bytes of body that it has stored. The loop stores those up to the end
// of the block that could hold the next header, because its local log reads that far.
size_t store_append_suffix(RingStoreWindow* window, FrameType type, ByteSpan body) {
  const auto append = consume_struct<MirrorAppend>(body);
  if (window == nullptr || type != FrameType::kMirrorAppend || !append) return 0;
  const uint64_t offset = align_up(append->offset + sizeof(RecordHeader), kBlockSize);
  const ByteSpan suffix = body.subspan(std::min(offset - append->offset, body.size()));
  if (suffix.empty() || !window->try_store_bytes(offset, suffix)) return 0;
  record_probe("log_thread.stored_append");
  return suffix.size();
}

}  // namespace

MirrorConnection::MirrorConnection(Runtime& runtime, JournalRing& ring,
                                   std::unique_ptr<Connection> connection, Callbacks callbacks)
    : runtime_(runtime),
      ring_(ring),
      callbacks_(std::make_shared<Callbacks>(std::move(callbacks))) {
  if (!callbacks_->on_drain) callbacks_->on_drain = [] {};
  set_local_connection(std::move(connection));
}

MirrorConnection::~MirrorConnection() {
  if (thread_ == nullptr) return;
  thread_->post_to_worker([remote = std::move(remote_)]() mutable { remote.reset(); });
}

void MirrorConnection::move_to_thread(WorkerLoop* thread) {
  if (is_returning_ || (thread == nullptr) == (thread_ == nullptr)) return;
  if (thread == nullptr) {
    move_to_loop();
  } else if (local_) {
    move_from_loop(*thread);
  }
}

void MirrorConnection::send_append(const MirrorAppend& append, ByteSpan bytes) {
  if (thread_ == nullptr) {
    if (local_) send_append_frame(*local_, append, bytes);
    return;
  }
  posted_bytes_ += sizeof(append) + bytes.size();
  ring_.post_reader(*thread_, append.offset, [&remote = *remote_, append, bytes] {
    remote.sent_bytes += sizeof(append) + bytes.size();
    if (remote.connection) send_append_frame(*remote.connection, append, bytes);
  });
}

void MirrorConnection::send_frame(FrameType type, Bytes body) {
  if (thread_ == nullptr) {
    if (local_) local_->send_frame(type, {body});
    return;
  }
  thread_->post_to_worker([&remote = *remote_, type, body = std::move(body)] {
    if (remote.connection) remote.connection->send_frame(type, {body});
  });
}

void MirrorConnection::close_with_error(Error error) {
  if (thread_ == nullptr) {
    if (local_) local_->close_with_error(std::move(error));
    return;
  }
  thread_->post_to_worker([&remote = *remote_, error = std::move(error)] {
    if (remote.connection) remote.connection->close_with_error(error);
  });
}

uint64_t MirrorConnection::get_queued_bytes() const {
  return local_ ? local_->get_queued_bytes() : posted_bytes_ - drained_bytes_;
}

void MirrorConnection::set_local_connection(std::unique_ptr<Connection> connection) {
  local_ = std::move(connection);
  local_->set_callbacks(
      {.on_frame = [callbacks = callbacks_](FrameType type,
                                            ByteSpan body) { callbacks->on_frame({type, body}); },
       .on_close = [callbacks = callbacks_](const Error& error) { callbacks->on_close(error); },
       .on_drain = [callbacks = callbacks_] { callbacks->on_drain(); }});
}

void MirrorConnection::move_from_loop(WorkerLoop& thread) {
  const uint64_t queued_bytes = local_->get_queued_bytes();
  std::optional<PortableConnection> portable = local_->release();
  if (!portable) return;
  record_probe("log_thread.mirror_moved_to_thread");
  local_.reset();
  thread_ = &thread;
  unconfirmed_bytes_ = 0;
  drained_bytes_ = posted_bytes_;
  posted_bytes_ += queued_bytes;
  remote_ = std::make_unique<Remote>(Remote{.sent_bytes = posted_bytes_});
  thread.post_to_worker([&thread, &remote = *remote_, portable = std::move(*portable),
                         callbacks = make_remote_callbacks(thread, *remote_)]() mutable {
    auto connection = resume_connection(thread.get_runtime(), std::move(portable));
    if (!connection) {
      callbacks.on_close(connection.error());
      return;
    }
    remote.connection = std::move(*connection);
    // The queue can have drained while the connection was on no loop.
    if (remote.connection->get_queued_bytes() == 0) callbacks.on_drain();
    remote.connection->set_callbacks(std::move(callbacks));
  });
}

// The thread has little to finish: a sender's load is light, and a receiver queues nothing.
void MirrorConnection::move_to_loop() {
  std::optional<PortableConnection> portable;
  thread_->run_on_worker([&] {
    if (remote_->connection) portable = remote_->connection->release();
    if (portable) remote_.reset();
  });
  if (!portable) return;
  record_probe("log_thread.mirror_moved_to_loop");
  auto connection = resume_connection(runtime_, std::move(*portable));
  if (connection) {
    set_local_connection(std::move(*connection));
    local_->set_reading_paused(true);
  }
  is_returning_ = true;
  WorkerLoop* thread = std::exchange(thread_, nullptr);
  thread->post_to_worker([this, thread, lifetime = lifetime_.make_observer(),
                          status = connection ? Status() : forward_error(connection)] {
    thread->post_to_parent([this, lifetime, status] {
      if (lifetime.expired()) return;
      const std::shared_ptr callbacks = callbacks_;
      if (!status) {
        callbacks->on_close(status.error());
        return;
      }
      is_returning_ = false;
      local_->set_reading_paused(false);
      callbacks->on_drain();
    });
  });
}

void MirrorConnection::confirm_delivery(size_t size_bytes) {
  unconfirmed_bytes_ += size_bytes;
  if (thread_ == nullptr || unconfirmed_bytes_ < kMinConfirmedBytes) return;
  thread_->post_to_worker([&remote = *remote_, size = std::exchange(unconfirmed_bytes_, 0)] {
    remote.undelivered_bytes -= size;
    remote.connection->set_reading_paused(remote.undelivered_bytes >= kMaxUndeliveredBytes);
  });
}

ConnectionCallbacks MirrorConnection::make_remote_callbacks(WorkerLoop& thread, Remote& remote) {
  const auto post_to_loop = [this, &thread, lifetime = lifetime_.make_observer()](auto function) {
    thread.post_to_parent([this, lifetime, function = std::move(function)] {
      if (!lifetime.expired()) function(*std::shared_ptr(callbacks_));
    });
  };
  return {
      .on_frame =
          [this, post_to_loop, &remote, window = window_](FrameType type, ByteSpan body) {
            remote.undelivered_bytes += sizeof(FrameHeader) + body.size();
            if (remote.undelivered_bytes >= kMaxUndeliveredBytes) {
              record_probe("log_thread.mirror_paused");
              remote.connection->set_reading_paused(true);
            }
            const size_t stored_size = store_append_suffix(window.get(), type, body);
            Bytes copy = copy_bytes(body.first(body.size() - stored_size));
            post_to_loop([this, type, stored_size, copy = std::move(copy)](Callbacks& callbacks) {
              confirm_delivery(sizeof(FrameHeader) + copy.size() + stored_size);
              callbacks.on_frame({type, copy, stored_size});
            });
          },
      .on_close =
          [post_to_loop](const Error& error) {
            post_to_loop([error](Callbacks& callbacks) { callbacks.on_close(error); });
          },
      .on_drain =
          [this, post_to_loop, &remote] {
            if (remote.sent_bytes == 0) return;  // A receiver needs no hand-off for each ack.
            post_to_loop([this, sent_bytes = remote.sent_bytes](Callbacks& callbacks) {
              drained_bytes_ = sent_bytes;
              callbacks.on_drain();
            });
          }};
}

}  // namespace pairstore
