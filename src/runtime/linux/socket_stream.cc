#include "runtime/linux/socket_stream.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <climits>

#include "base/lifetime_guard.h"
#include "runtime/linux/socket_state.h"
#include "runtime/linux/traffic_counter.h"

namespace pairstore {
namespace {

// From this size, copying a send into the output queue costs more than a system call of its own.
constexpr size_t kDirectSendSize = 32 * kKiB;
// Smaller sends are written once this much is queued, while it is still in the L2 cache.
constexpr size_t kSendBatchSize = 256 * kKiB;
// While a name has other addresses, the nth attempt to connect gets n times this long.
constexpr Duration kAttemptTimeoutStep = std::chrono::milliseconds(250);

class SocketStream final : public TransportStream, private EventSource {
 public:
  SocketStream(EventLoop& loop, Address server_address)
      : EventSource(loop),
        server_address_(std::move(server_address)),
        traffic_(get_traffic_counter(server_address_)),
        input_(std::make_shared<ByteQueue>(loop.get_buffer_pool())),
        read_ahead_(loop.get_read_ahead_meter()),
        output_(loop.get_buffer_pool()),
        notification_timer_(loop.get_clock().create_timer([this] { notify_handler(); })) {}

  ~SocketStream() override {
    if (state_ == State::kConnected && output_.get_size() > 0) write_to_socket({});
    stop_watching();
  }

  void start_connecting(Resolver& resolver, SocketSampler& sampler) {
    sampler_ = &sampler;
    resolver.resolve(server_address_, [this, lifetime = lifetime_.make_observer()](
                                          const Result<SocketAddresses>& addresses) {
      if (lifetime.expired()) return;
      if (addresses) untried_addresses_ = *addresses;
      connect_to_next_address(addresses ? "" : addresses.error().message);
    });
  }

  void fail_connecting(std::string cause) { connect_to_next_address(std::move(cause)); }

  Status adopt_socket(FileDescriptor socket) {
    socket_ = std::move(socket);
    state_ = State::kConnected;
    return start_watching(socket_.get(), EPOLLIN);
  }

  [[nodiscard]] const FileDescriptor& get_socket() const override { return socket_; }

  DetachedStream detach() override {
    PAIRSTORE_CHECK(state_ == State::kConnected);
    // The end of a handshake must not wait for the loop that resumes the stream.
    if (is_writable() && output_.get_size() > 0) write_to_socket({});
    state_ = State::kClosed;
    stop_watching();
    return {.socket = std::move(socket_),
            .server_address = server_address_,
            .input = copy_bytes(input_->get_bytes()),
            .output = copy_bytes(output_.get_bytes()),
            .read_ahead_meter = read_ahead_.get_meter()};
  }

  Status adopt_detached_socket(DetachedStream detached) {
    is_paused_ = true;
    input_->append_bytes(detached.input);
    update_read_ahead();
    output_.append_bytes(detached.output);
    is_drain_expected_ = true;
    schedule_flush();
    return adopt_socket(std::move(detached.socket));
  }

  void set_handler(StreamHandler& handler) override { handler_ = &handler; }

  void send(std::span<const ByteSpan> parts) override {
    if (state_ == State::kClosed) return;
    const size_t parts_size = get_total_size(parts);
    const bool is_direct = parts_size >= kDirectSendSize && is_writable();
    const size_t new_size = output_.get_size() + parts_size;
    size_t sent_size = is_direct ? write_to_socket(parts) : 0;
    for (const ByteSpan part : parts) {
      const size_t skipped_size = std::min(sent_size, part.size());
      sent_size -= skipped_size;
      output_.append_bytes(part.subspan(skipped_size));
    }
    finish_send(new_size);
  }

  void send_in_place(size_t size, absl::FunctionRef<void(MutableByteSpan)> fill_bytes) override {
    if (state_ == State::kClosed) return;
    fill_bytes(output_.prepare_bytes(size));
    output_.commit_bytes(size);
    finish_send(output_.get_size());
  }

  [[nodiscard]] size_t get_queued_bytes() const override {
    return output_.get_size() + written_size_;
  }

  [[nodiscard]] std::optional<size_t> find_unacknowledged_bytes() const override {
    return add_send_queue_bytes(socket_.get(), get_queued_bytes());
  }

  [[nodiscard]] bool is_closed_by_peer() const override { return has_hung_up(socket_); }

  [[nodiscard]] std::string get_peer_host() const override {
    SocketAddress peer;
    return getpeername(socket_.get(), peer.get(), &peer.size) == 0 ? peer.format_host() : "";
  }

  void set_reading_paused(bool is_paused) override {
    if (std::exchange(is_paused_, is_paused) == is_paused || state_ != State::kConnected) return;
    update_read_ahead();
    if (!is_paused && input_->get_size() > 0) schedule_notification();
    schedule_flush();
  }

 private:
  enum class State : uint8_t {
    kConnecting,     // Resolving the address, or waiting for connect().
    kConnectFailed,  // notification_timer_ will report connect_failure_.
    kConnected,
    kClosed,  // handle_close() has been called.
  };

  // new_size is that of the output queue if the send had written nothing to the socket.
  void finish_send(size_t new_size) {
    if (output_.get_size() >= kSendBatchSize && is_writable()) write_to_socket({});
    written_size_ += new_size - output_.get_size();
    is_drain_expected_ = true;
    schedule_flush();
  }

  void connect_to_next_address(std::string previous_failure) {
    connect_failure_ = std::move(previous_failure);
    close_socket();
    notification_timer_->cancel();
    while (!untried_addresses_.empty()) {
      const Status status = connect_to(untried_addresses_.front());
      if (status) {
        if (untried_addresses_.size() > 1) {
          notification_timer_->start(++attempt_count_ * kAttemptTimeoutStep);
        }
        return;
      }
      untried_addresses_.erase(untried_addresses_.begin());
      connect_failure_ = status.error().message;
    }
    state_ = State::kConnectFailed;
    schedule_notification();
  }

  Status connect_to(const SocketAddress& address) {
    auto socket = create_socket(address);
    if (!socket) return forward_error(socket);
    if (::connect(socket->get(), address.get(), address.size) != 0 && errno != EINPROGRESS) {
      return make_error(ErrorCode::kUnavailable, "{}", describe_errno());
    }
    socket_ = std::move(*socket);
    sampler_->add_connecting_socket(socket_, server_address_);
    return start_watching(socket_.get(), EPOLLOUT);
  }

  void finish_connecting() {
    if (const int error_number = get_connect_error(socket_); error_number != 0) {
      untried_addresses_.erase(untried_addresses_.begin());
      connect_to_next_address(describe_errno(error_number));
      return;
    }
    notification_timer_->cancel();
    state_ = State::kConnected;
    schedule_flush();
  }

  // The delay is positive, so that a handler that reacts by retrying cannot monopolize the loop.
  void schedule_notification() { notification_timer_->start(Duration(1)); }

  void notify_handler() {
    if (state_ == State::kConnecting) {
      // The address may only be slow, so it gets another attempt after the others.
      std::ranges::rotate(untried_addresses_, untried_addresses_.begin() + 1);
      connect_to_next_address(describe_errno(ETIMEDOUT));
    } else if (state_ == State::kConnectFailed) {
      report_close(connect_failure_);
    } else if (!is_paused_) {
      deliver_input();
    }
  }

  void handle_events(uint32_t epoll_events) override {
    if (state_ == State::kConnecting) {
      finish_connecting();
      return;
    }
    if ((epoll_events & EPOLLOUT) != 0) {
      is_send_blocked_ = false;
      schedule_flush();
    }
    const bool is_broken = (epoll_events & (EPOLLERR | EPOLLHUP)) != 0;
    if (is_paused_) {
      if (is_broken) report_close("closed by the peer");
    } else if (notification_timer_->is_pending()) {
      // Input that was buffered during a pause goes first. This bounds the buffer, and keeps the
      // end of the stream from overtaking it.
      notification_timer_->cancel();
      deliver_input();
    } else if (is_broken || (epoll_events & EPOLLIN) != 0) {
      read_from_socket();
    }
  }

  void read_from_socket() {
    // TLS delivers nothing of an incomplete record, so small receives of its rest save no memory.
    const size_t record_size = server_address_.tls ? TlsRecordLayer::kMaxContentSize : 0;
    const MutableByteSpan space = input_->prepare_bytes(std::max(
        read_ahead_.get_receive_size(), record_size - std::min(record_size, input_->get_size())));
    const ssize_t result = recv(socket_.get(), space.data(), space.size(), 0);
    const int error_number = errno;
    input_->commit_bytes(std::max<ssize_t>(result, 0));
    if (result > 0) {
      traffic_.received_bytes.fetch_add(result, std::memory_order_relaxed);
      deliver_input();
    } else if (result == 0) {
      report_close("closed by the peer");
    } else if (error_number != EAGAIN) {
      report_close(describe_errno(error_number));
    }
  }

  void deliver_input() {
    if (input_->get_size() == 0) return;
    const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
    const auto input = input_;
    const size_t consumed_size = handler_->handle_data(input->get_bytes());
    if (lifetime.expired()) return;
    input->consume_bytes(consumed_size);
    update_read_ahead();
  }

  void update_read_ahead() { read_ahead_.set_bytes(is_paused_ ? input_->get_size() : 0); }

  void flush_output() override {
    written_size_ = 0;
    if (state_ != State::kConnected) return;
    if (is_writable() && output_.get_size() > 0) write_to_socket({});
    const bool is_drained = output_.get_size() == 0;
    set_watched_events((is_paused_ ? 0U : EPOLLIN) | (is_drained ? 0U : EPOLLOUT));
    if (is_drained && std::exchange(is_drain_expected_, false)) handler_->handle_drain();
  }

  [[nodiscard]] bool is_writable() const {
    return state_ == State::kConnected && !is_send_blocked_;
  }

  // Sends the output queue and then parts in one system call. Returns how much of parts it sent.
  // A broken connection is reported by the read side, after the input that precedes the failure.
  size_t write_to_socket(std::span<const ByteSpan> parts) {
    absl::InlinedVector<iovec, 16> vectors;
    size_t total_size = 0;
    const auto add_vector = [&](ByteSpan bytes) {
      if (bytes.empty() || vectors.size() == IOV_MAX) return;
      vectors.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
      total_size += bytes.size();
    };
    add_vector(output_.get_bytes());
    for (const ByteSpan part : parts) add_vector(part);
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t result = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN) shutdown(socket_.get(), SHUT_RDWR);
    const size_t sent_size = std::max<ssize_t>(result, 0);
    traffic_.sent_bytes.fetch_add(sent_size, std::memory_order_relaxed);
    is_send_blocked_ = sent_size < total_size;
    const size_t dequeued_size = std::min(sent_size, output_.get_size());
    output_.consume_bytes(dequeued_size);
    return sent_size - dequeued_size;
  }

  void close_socket() {
    stop_watching();
    socket_ = {};
  }

  void report_close(std::string_view cause) {
    const Error error{ErrorCode::kUnavailable,
                      fmt::format("connection to {} {}: {}", server_address_.to_string(),
                                  state_ == State::kConnected ? "ended" : "failed", cause)};
    state_ = State::kClosed;
    close_socket();
    notification_timer_->cancel();
    output_.consume_bytes(output_.get_size());
    handler_->handle_close(error);
  }

  Address server_address_;
  TrafficCounter& traffic_;
  SocketAddresses untried_addresses_;  // Those that have not failed. The first is being tried.
  int attempt_count_ = 0;
  std::string connect_failure_;
  FileDescriptor socket_;
  StreamHandler* handler_ = nullptr;
  std::shared_ptr<ByteQueue> input_;  // Shared, because handle_data() may destroy this object.
  ReadAheadMeter::Charge read_ahead_;
  ByteQueue output_;
  // Bytes that send() has written in this iteration. They count as queued until its end, so that
  // a caller that sends until the queue is full returns to the loop however fast the peer reads.
  size_t written_size_ = 0;
  SocketSampler* sampler_ = nullptr;  // Set by start_connecting().
  std::unique_ptr<Timer> notification_timer_;
  State state_ = State::kConnecting;
  bool is_paused_ = false;
  bool is_send_blocked_ = false;
  bool is_drain_expected_ = false;
  LifetimeGuard lifetime_;
};

}  // namespace

std::unique_ptr<TransportStream> connect_socket_stream(EventLoop& loop, Resolver& resolver,
                                                       SocketSampler& sampler,
                                                       const Address& address) {
  auto stream = std::make_unique<SocketStream>(loop, address);
  stream->start_connecting(resolver, sampler);
  return stream;
}

std::unique_ptr<Stream> create_failed_stream(EventLoop& loop, const Address& address,
                                             std::string cause) {
  auto stream = std::make_unique<SocketStream>(loop, address);
  stream->fail_connecting(std::move(cause));
  return stream;
}

Result<std::unique_ptr<TransportStream>> adopt_socket_stream(EventLoop& loop, FileDescriptor socket,
                                                             const Address& listen_address) {
  auto stream = std::make_unique<SocketStream>(loop, listen_address);
  if (auto status = stream->adopt_socket(std::move(socket)); !status) return forward_error(status);
  return stream;
}

Result<std::unique_ptr<TransportStream>> adopt_detached_socket(EventLoop& loop,
                                                               DetachedStream detached) {
  auto stream = std::make_unique<SocketStream>(loop, detached.server_address);
  const Status status = stream->adopt_detached_socket(std::move(detached));
  if (!status) return forward_error(status);
  return stream;
}

}  // namespace pairstore
