#include "runtime/linux/movable_stream.h"

#include "runtime/linux/stream_adoption.h"

namespace pairstore {
namespace {

constexpr size_t kMinOutputChunkSize = 32 * kKiB;
// A system call costs about as much as encrypting and sending this many bytes.
constexpr uint64_t kSystemCallLoad = 8 * kKiB;
// No handler stops sending or reading for a shorter queue, so its drain is not worth a wake-up.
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
      change_timer_(loop.get_clock().create_timer([this] { handle_remote_change(); })) {
  local_->set_handler(*this);
}

MovableStream::~MovableStream() {
  flush_output();
  registry_.erase(registry_entry_);
}

void MovableStream::send(std::span<const ByteSpan> parts) {
  load_ += get_total_size(parts);
  if (local_) {
    local_->send(parts);
  } else if (remote_) {
    for (const ByteSpan part : parts) output_.append_bytes(part, kMinOutputChunkSize);
    is_drain_expected_ = true;
    schedule_flush();
  }
}

size_t MovableStream::get_queued_bytes() const {
  if (local_) return local_->get_queued_bytes();
  return remote_ ? output_.get_size() + remote_->get_queued_bytes() : 0;
}

void MovableStream::set_reading_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) == is_paused) return;
  if (local_) {
    local_->set_reading_paused(is_paused);
  } else if (!is_paused) {
    has_resumed_ = true;
    change_timer_->start(kYieldDelay);
  }
}

std::string MovableStream::get_peer_host() const {
  return local_ ? local_->get_peer_host() : peer_host_;
}

void MovableStream::move_to_thread(WorkerLoop* thread) {
  if (thread == get_thread() || close_error_) return;
  if (remote_) recall_stream();
  if (thread == nullptr || !local_ || !local_->can_detach()) return;
  peer_host_ = local_->get_peer_host();
  is_drain_expected_ = true;
  remote_.emplace(*thread, loop_.get_callback_queue(), std::exchange(local_, nullptr)->detach(),
                  [this, lifetime = lifetime_.make_observer()] {
                    if (!lifetime.expired()) handle_remote_change();
                  });
}

void MovableStream::recall_stream() {
  flush_output();
  std::optional<DetachedStream> detached = remote_->recall_stream();
  if (!detached) return;
  remote_.reset();
  detached->input = concatenate_bytes(std::array{input_->get_bytes(), ByteSpan(detached->input)});
  input_->consume_bytes(input_->get_size());
  auto stream = adopt_detached_stream(loop_, std::move(*detached));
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
  remote_->send_bytes(std::move(output_), is_drain_urgent_);
}

void MovableStream::handle_remote_change() {
  const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
  if (remote_) {
    close_error_ = remote_->poll_close_error();
    if (!deliver_remote_input()) return;
    if (get_queued_bytes() == 0 && std::exchange(is_drain_expected_, false)) {
      is_drain_urgent_ = false;
      handler_->handle_drain();
      if (lifetime.expired()) return;
    }
  }
  if (!must_report_close()) return;
  remote_.reset();
  const Error error = *std::exchange(close_error_, std::nullopt);
  handler_->handle_close(error);
}

// Input from before a pause goes first, which bounds input_.
bool MovableStream::deliver_remote_input() {
  if (!is_paused_ && std::exchange(has_resumed_, false) && !deliver_bytes({})) return false;
  if (is_paused_ || has_resumed_) return true;
  const ChunkList input = remote_->take_input();
  return std::ranges::all_of(input.get_parts(),
                             [this](ByteSpan part) { return deliver_bytes(part); });
}

bool MovableStream::deliver_bytes(ByteSpan new_bytes) {
  const auto input = input_;
  const bool is_buffered = is_paused_ || input->get_size() > 0;
  if (is_buffered) input->append_bytes(new_bytes);
  const ByteSpan data = is_buffered ? input->get_bytes() : new_bytes;
  if (is_paused_ || data.empty()) return true;
  const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
  const size_t consumed_size = handle_data(data);
  if (lifetime.expired()) return false;
  if (is_buffered) {
    input->consume_bytes(consumed_size);
  } else {
    input->append_bytes(data.subspan(consumed_size));
  }
  return true;
}

// As on a socket, the end follows the input, unless the handler is paused and has unsent output.
bool MovableStream::must_report_close() const {
  if (!close_error_) return false;
  if (!remote_) return true;
  if (!is_paused_) return !has_resumed_;
  return get_queued_bytes() > 0 || (input_->get_size() == 0 && !remote_->has_input());
}

}  // namespace pairstore
