#include "runtime/linux/movable_stream.h"

#include <fcntl.h>

#include "runtime/linux/stream_adoption.h"
#include "runtime/shared_send.h"

namespace pairstore {
namespace {

// A system call costs about as much as encrypting and sending this many bytes.
constexpr uint64_t kSystemCallLoad = 8 * kKiB;
// Handlers rarely wait for the drain of a shorter queue, so it is not worth an immediate wake-up.
constexpr size_t kMinUrgentDrainSize = 64 * kKiB;

}  // namespace

MovableStream::MovableStream(EventLoop& loop, Registry& registry,
                             std::unique_ptr<DetachableStream> stream, bool is_paused)
    : EventSource(loop),
      loop_(loop),
      registry_(registry),
      registry_entry_(registry.insert(registry.end(), this)),
      is_paused_(is_paused),
      local_(std::move(stream)),
      input_(std::make_shared<ByteQueue>(loop.get_buffer_pool())),
      read_ahead_(loop.get_read_ahead_meter()),
      change_timer_(loop.get_clock().create_timer([this] { handle_remote_change(); })) {
  local_->set_handler(*this);
}

MovableStream::~MovableStream() {
  flush_output();
  close_unix_socket();
  registry_.erase(registry_entry_);
}

void MovableStream::send(std::span<const ByteSpan> parts) {
  load_ += get_total_size(parts);
  if (local_) {
    local_->send(parts);
  } else if (remote_) {
    bool must_flush = false;
    for (const ByteSpan part : parts) {
      if (const SharedSend* shared = SharedSend::find_containing(part)) {
        output_.append_shared(part, shared->get_owner());
        must_flush |= shared->get_release() == SharedSend::Release::kPromptly;
      } else {
        output_.append_copy(part);
      }
    }
    is_drain_expected_ = true;
    must_flush ? flush_output() : schedule_flush();
  }
}

size_t MovableStream::get_queued_bytes() const {
  if (local_) return local_->get_queued_bytes();
  return remote_ ? output_.get_size() + remote_->get_queued_bytes() : 0;
}

std::optional<size_t> MovableStream::find_unacknowledged_bytes() const {
  if (local_) return local_->find_unacknowledged_bytes();
  const auto bytes = add_send_queue_bytes(remote_socket_.descriptor, get_queued_bytes());
  return remote_ && remote_socket_.is_valid() ? bytes : std::nullopt;
}

void MovableStream::set_reading_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  update_read_ahead();
  if (local_) {
    local_->set_reading_paused(is_paused);
  } else if (!is_paused) {
    has_resumed_ = true;
    change_timer_->start(kYieldDelay);
  }
}

bool MovableStream::is_closed_by_peer() const {
  return local_ ? local_->is_closed_by_peer() : has_hung_up(unix_socket_);
}

std::string MovableStream::get_peer_host() const {
  return local_ ? local_->get_peer_host() : peer_host_;
}

void MovableStream::move_to_thread(WorkerLoop* thread) {
  if (thread == get_thread() || close_error_ || has_peer_shut_down_) return;
  if (remote_) recall_stream();
  if (thread == nullptr || !local_ || !local_->can_detach()) return;
  peer_host_ = local_->get_peer_host();
  key_id_ = local_->get_key_id();
  is_drain_expected_ = true;
  DetachedStream detached = std::exchange(local_, nullptr)->detach();
  if (detached.server_address.port == 0 && !detached.server_address.tls) {
    if (!watch_unix_socket(detached.socket)) {
      adopt_stream(std::move(detached));
      return;
    }
    detached.defers_close = true;
  }
  remote_socket_ = {detached.socket.get(), get_socket_cookie(detached.socket.get())};
  remote_.emplace(*thread, loop_, std::move(detached),
                  [this, lifetime = lifetime_.make_observer()] {
                    if (!lifetime.expired()) handle_remote_change();
                  });
}

bool MovableStream::watch_unix_socket(const FileDescriptor& socket) {
  FileDescriptor duplicate(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  if (!duplicate.is_open() || !start_watching(duplicate.get(), EPOLLRDHUP)) return false;
  unix_socket_ = std::move(duplicate);
  return true;
}

void MovableStream::close_unix_socket() {
  stop_watching();
  unix_socket_ = {};
}

void MovableStream::handle_events(uint32_t /*epoll_events*/) {
  has_peer_shut_down_ = true;
  stop_watching();
  // As from a local socket, the handler gets one more receive now, and the end in the next
  // iteration.
  const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
  handle_remote_change();
  if (lifetime.expired() || !remote_) return;
  wait_for_socket_poll(remote_->get_thread());
  handle_remote_change();
  if (!lifetime.expired() && remote_) recall_stream();
}

void MovableStream::recall_stream() {
  flush_output();
  std::optional<DetachedStream> detached = remote_->recall_stream();
  if (!detached) return;
  remote_.reset();
  close_unix_socket();
  detached->input = concatenate_bytes(std::array{input_->get_bytes(), ByteSpan(detached->input)});
  input_->consume_bytes(input_->get_size());
  update_read_ahead();
  adopt_stream(std::move(*detached));
}

void MovableStream::adopt_stream(DetachedStream detached) {
  auto stream = adopt_detached_stream(loop_, std::move(detached));
  if (!stream) {
    close_error_ = stream.error();
    change_timer_->start(kYieldDelay);
    return;
  }
  local_ = std::move(*stream);
  local_->set_handler(*this);
  local_->set_reading_paused(is_paused_);
}

size_t MovableStream::handle_data(ByteSpan data) {
  const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
  const size_t consumed_size = handler_->handle_data(data);
  if (!lifetime.expired()) load_ += consumed_size + kSystemCallLoad;
  return consumed_size;
}

void MovableStream::flush_output() {
  if (!remote_ || output_.get_size() == 0) return;
  // The connection has ended, and a socket would answer these bytes with a reset.
  if (close_error_) change_timer_->start(kYieldDelay);
  is_drain_urgent_ |= get_queued_bytes() >= kMinUrgentDrainSize;
  remote_->send_bytes(std::exchange(output_, {}), is_drain_urgent_);
}

void MovableStream::handle_remote_change() {
  const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
  bool has_remote_input = false;
  if (remote_) {
    // Input from before a pause goes first, which bounds input_.
    if (std::exchange(has_resumed_, false) && !deliver_buffered_input()) return;
    RemoteStream::Changes changes = remote_->take_changes(!is_paused_ && !has_resumed_);
    close_error_ = std::move(changes.close_error);
    has_remote_input = changes.has_more_input;
    for (InputChunk& chunk : changes.input) {
      if (!deliver_chunk(chunk)) return;
    }
    update_read_ahead();
    if (is_drain_expected_ && get_queued_bytes() == 0) {
      is_drain_expected_ = is_drain_urgent_ = false;
      handler_->handle_drain();
      if (lifetime.expired()) return;
    }
  }
  if (!must_report_close(has_remote_input)) return;
  remote_.reset();
  close_unix_socket();
  const Error error = *std::exchange(close_error_, std::nullopt);
  handler_->handle_close(error);
}

bool MovableStream::deliver_chunk(InputChunk& chunk) {
  if (is_paused_ || !chunk.try_prepend_bytes(input_->get_bytes())) {
    input_->append_bytes(chunk.get_bytes());
    return deliver_buffered_input();
  }
  input_->consume_bytes(input_->get_size());
  const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
  const size_t consumed_size = handle_data(chunk.get_bytes());
  if (!lifetime.expired()) input_->append_bytes(chunk.get_bytes().subspan(consumed_size));
  return !lifetime.expired();
}

bool MovableStream::deliver_buffered_input() {
  if (is_paused_ || input_->get_size() == 0) return true;
  const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
  const auto input = input_;
  const size_t consumed_size = handle_data(input->get_bytes());
  if (!lifetime.expired()) input->consume_bytes(consumed_size);
  return !lifetime.expired();
}

// As on a socket, the end follows the input, unless the handler is paused and has unsent output.
bool MovableStream::must_report_close(bool has_remote_input) const {
  if (!close_error_) return false;
  if (!remote_) return true;
  if (!is_paused_) return !has_resumed_;
  return get_queued_bytes() > 0 || (input_->get_size() == 0 && !has_remote_input);
}

}  // namespace pairstore
