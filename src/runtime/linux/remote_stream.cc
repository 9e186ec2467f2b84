#include "runtime/linux/remote_stream.h"

#include "runtime/linux/uring_runtime.h"

namespace pairstore {

// The part of a RemoteStream that runs on the I/O thread.
class RemoteStream::Pump final : private StreamHandler {
 public:
  struct SharedState {
    ChunkList input;
    bool is_reading_paused = false;  // Because input has reached kMaxInputSize.
    bool is_change_posted = false;
    std::optional<Error> close_error;
  };

  Pump(CallbackQueue& parent_queue, std::function<void()> on_change)
      : parent_queue_(parent_queue), on_change_(std::move(on_change)) {}

  // For both threads.
  template <typename Function>
  auto use_shared_state(Function function) {
    const std::scoped_lock lock(mutex_);
    return function(shared_);
  }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }

  void adopt_stream(Runtime& runtime, DetachedStream detached) {
    accepted_bytes_ = detached.output.size();
    auto stream = dynamic_cast<UringRuntime&>(runtime).adopt_stream(std::move(detached));
    if (!stream) {
      handle_close(stream.error());
      return;
    }
    stream_ = std::move(*stream);
    stream_->set_handler(*this);
    resume_reading();
  }

  void send_bytes(const ChunkList& bytes, bool is_drain_urgent) {
    if (!stream_) return;
    stream_->send(bytes.get_parts());
    accepted_bytes_ += bytes.get_size();
    written_bytes_ = accepted_bytes_ - std::min(accepted_bytes_, stream_->get_queued_bytes());
    is_drain_urgent_ |= is_drain_urgent;
  }

  void resume_reading() {
    if (stream_) stream_->set_reading_paused(false);
  }

  std::optional<DetachedStream> release_stream() {
    if (!stream_ || !dynamic_cast<DetachableStream&>(*stream_).can_detach()) return std::nullopt;
    return detach_stream(std::move(stream_));
  }

 private:
  size_t handle_data(ByteSpan data) override {
    ChunkList copy;
    copy.append_bytes(data);
    const bool is_full = use_shared_state([&](SharedState& shared) {
      shared.input.append_list(std::move(copy));
      return shared.is_reading_paused = shared.input.get_size() >= kMaxInputSize;
    });
    if (is_full) stream_->set_reading_paused(true);
    report_change(/*is_urgent=*/true);
    return data.size();
  }

  void handle_drain() override {
    written_bytes_ = accepted_bytes_;
    report_change(std::exchange(is_drain_urgent_, false));
  }

  void handle_close(const Error& error) override {
    use_shared_state([&](SharedState& shared) { shared.close_error = error; });
    stream_.reset();
    report_change(/*is_urgent=*/true);
  }

  void report_change(bool is_urgent) {
    const bool is_posted = use_shared_state(
        [](SharedState& shared) { return std::exchange(shared.is_change_posted, true); });
    if (!is_posted) parent_queue_.push_callback(on_change_);
    if (is_urgent) parent_queue_.wake_blocked_loop();
  }

  CallbackQueue& parent_queue_;
  std::function<void()> on_change_;
  std::unique_ptr<Stream> stream_;  // Null once the connection has ended or is released.
  uint64_t accepted_bytes_ = 0;
  bool is_drain_urgent_ = true;  // The parent may be waiting for the output that it has passed on.
  std::atomic<uint64_t> written_bytes_ = 0;
  std::mutex mutex_;
  SharedState shared_;
};

RemoteStream::RemoteStream(WorkerLoop& thread, CallbackQueue& parent_queue, DetachedStream stream,
                           std::function<void()> on_change)
    : thread_(thread),
      pump_(std::make_unique<Pump>(parent_queue, std::move(on_change))),
      posted_bytes_(stream.output.size()) {
  thread_.post_to_worker([&thread, pump = pump_.get(), stream = std::move(stream)]() mutable {
    pump->adopt_stream(thread.get_runtime(), std::move(stream));
  });
}

RemoteStream::~RemoteStream() {
  thread_.post_to_worker([pump = std::move(pump_)]() mutable { pump.reset(); });
}

void RemoteStream::send_bytes(ChunkList bytes, bool is_drain_urgent) {
  posted_bytes_ += bytes.get_size();
  thread_.post_to_worker([pump = pump_.get(), bytes = std::move(bytes), is_drain_urgent] {
    pump->send_bytes(bytes, is_drain_urgent);
  });
}

size_t RemoteStream::get_queued_bytes() const { return posted_bytes_ - pump_->get_written_bytes(); }

ChunkList RemoteStream::take_input() {
  bool was_paused = false;
  ChunkList input = pump_->use_shared_state([&](Pump::SharedState& shared) {
    was_paused = std::exchange(shared.is_reading_paused, false);
    return std::move(shared.input);
  });
  if (was_paused) thread_.post_to_worker([pump = pump_.get()] { pump->resume_reading(); });
  return input;
}

bool RemoteStream::has_input() const {
  return pump_->use_shared_state(
      [](const Pump::SharedState& shared) { return shared.input.get_size() > 0; });
}

std::optional<Error> RemoteStream::poll_close_error() {
  return pump_->use_shared_state([](Pump::SharedState& shared) {
    shared.is_change_posted = false;
    return shared.close_error;
  });
}

std::optional<DetachedStream> RemoteStream::recall_stream() {
  std::optional<DetachedStream> stream;
  thread_.run_on_worker([&] { stream = pump_->release_stream(); });
  if (!stream) return stream;
  ChunkList input = take_input();
  input.append_bytes(stream->input);
  stream->input = concatenate_bytes(input.get_parts());
  return stream;
}

}  // namespace pairstore
