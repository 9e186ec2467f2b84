#include "simulation/runtime/socket.h"

#include <algorithm>

namespace pairstore::simulation {
namespace {

constexpr Duration kRetransmissionTimeout = std::chrono::milliseconds(200);

void remove_prefix(Bytes& bytes, size_t length) {
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(length));
}

}  // namespace

class Socket::SocketStream final : public Stream {
 public:
  explicit SocketStream(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~SocketStream() override {
    if (socket_->loop_ == nullptr) return;
    socket_->flush_queued_bytes();
    socket_->close();
  }

  void set_handler(StreamHandler& handler) override { socket_->handler_ = &handler; }

  void send(std::span<const ByteSpan> parts) override {
    for (const ByteSpan part : parts) append_bytes(socket_->queued_bytes_, part);
    socket_->request_flush();
  }

  [[nodiscard]] size_t get_queued_bytes() const override { return socket_->queued_bytes_.size(); }

  [[nodiscard]] std::optional<size_t> find_unacknowledged_bytes() const override {
    if (socket_->received_close_reason_ != nullptr || socket_->peer_->loop_ == nullptr) {
      return std::nullopt;
    }
    return socket_->queued_bytes_.size() + socket_->used_window_size_;
  }

  // All machines have one address, except those whose name ends with "-own-address".
  [[nodiscard]] std::string get_peer_host() const override {
    const std::string& machine_name = socket_->counters_.client_host;
    return machine_name.ends_with("-own-address") ? machine_name : "simulated";
  }

  void set_reading_paused(bool is_paused) override {
    if (std::exchange(socket_->is_reading_paused_, is_paused) && !is_paused) {
      socket_->has_unpresented_bytes_ = true;
      socket_->request_read();
    }
  }

 private:
  std::shared_ptr<Socket> socket_;
};

std::shared_ptr<Socket> Socket::connect(Scheduler& scheduler, EventLoop& loop, Link& forward_link,
                                        Link& reverse_link,
                                        std::function<void(Socket&)> on_request) {
  const auto connection = std::make_shared<std::pair<Socket, Socket>>(
      std::piecewise_construct, std::tie(scheduler, forward_link),
      std::tie(scheduler, reverse_link));
  auto& [client, server] = *connection;
  client.connection_ = server.connection_ = connection;
  client.peer_ = &server;
  server.peer_ = &client;
  server.on_request_ = std::move(on_request);
  client.loop_ = &loop;
  client.send_segment({.type = SegmentType::kConnect});
  return client.share_ownership();
}

ConnectionSample Socket::take_sample() const {
  ConnectionSample sample = counters_;
  sample.has_unacknowledged_segments = !segments_in_flight_.empty();
  return sample;
}

void Socket::accept_connection(EventLoop& loop) {
  loop_ = &loop;
  is_established_ = true;
  send_segment({.type = SegmentType::kAccept});
}

std::unique_ptr<Stream> Socket::create_stream() {
  return std::make_unique<SocketStream>(share_ownership());
}

void Socket::close(const char* reason) {
  close_silently();
  send_segment({.type = SegmentType::kClose, .close_reason = reason});
}

void Socket::close_silently() { loop_ = nullptr; }

void Socket::send_reset() {
  segments_in_flight_.clear();
  has_sent_close_ = false;
  send_segment({.type = SegmentType::kClose, .close_reason = "connection reset"});
}

void Socket::resume_transmission() {
  schedule_delivery(scheduler_.get_random().draw_duration(link_.conditions.delay));
  if (unacknowledged_size_ > 0) request_read();
}

void Socket::request_flush() {
  if (loop_ == nullptr || queued_bytes_.empty() || std::exchange(is_flush_requested_, true)) return;
  loop_->post_flush([this, self = share_ownership()] {
    is_flush_requested_ = false;
    if (loop_ == nullptr) return;
    flush_queued_bytes();
    if (!queued_bytes_.empty()) return;
    loop_->post_event([this, self] {
      if (loop_ != nullptr && queued_bytes_.empty()) handler_->handle_drain();
    });
  });
}

void Socket::flush_queued_bytes() {
  const LinkConditions& conditions = link_.conditions;
  if (!is_established_ || used_window_size_ >= conditions.window_size) return;
  const size_t length = std::min(queued_bytes_.size(), conditions.window_size - used_window_size_);
  Random& random = scheduler_.get_random();
  for (ByteSpan rest = ByteSpan(queued_bytes_).first(length); !rest.empty();) {
    const size_t segment_size = random.draw_bool(conditions.split_probability)
                                    ? random.draw_between(1, rest.size())
                                    : rest.size();
    send_segment({.type = SegmentType::kData, .data = copy_bytes(rest.first(segment_size))});
    rest = rest.subspan(segment_size);
  }
  used_window_size_ += length;
  remove_prefix(queued_bytes_, length);
}

void Socket::send_segment(Segment segment) {
  if (has_sent_close_) return;
  has_sent_close_ = segment.type == SegmentType::kClose;
  link_.busy_until = std::max(link_.busy_until, scheduler_.get_elapsed_time());
  if (const uint64_t rate = link_.conditions.bytes_per_second; rate != 0) {
    link_.busy_until += Duration(segment.data.size() * std::nano::den / rate);
  }
  segment.arrival_time =
      link_.busy_until + scheduler_.get_random().draw_duration(link_.conditions.delay);
  // The acknowledgement queues behind the bytes of the other direction.
  counters_.round_trip_time = std::max(segment.arrival_time, peer_->link_.busy_until) -
                              scheduler_.get_elapsed_time() + peer_->link_.conditions.delay.min;
  ++counters_.sent_segment_count;
  const double loss_probability = link_.conditions.loss_probability;
  while (loss_probability > 0 && scheduler_.get_random().draw_bool(loss_probability)) {
    segment.arrival_time += kRetransmissionTimeout;
    ++counters_.lost_segment_count;
  }
  segments_in_flight_.push_back(std::move(segment));
  schedule_delivery(Duration::zero());
}

void Socket::schedule_delivery(Duration min_delay) {
  if (segments_in_flight_.empty() || std::exchange(is_delivery_scheduled_, true)) return;
  const Duration delay = segments_in_flight_.front().arrival_time - scheduler_.get_elapsed_time();
  scheduler_.schedule_event(std::max(delay, min_delay),
                            [self = share_ownership()] { self->deliver_segment(); });
}

void Socket::deliver_segment() {
  is_delivery_scheduled_ = false;
  if (link_.is_blocked()) return;
  const Segment segment = std::move(segments_in_flight_.front());
  segments_in_flight_.pop_front();
  const size_t size = std::max<size_t>(segment.data.size(), 1);  // As for SYN and FIN.
  counters_.acknowledged_bytes += size;
  peer_->counters_.received_bytes += size;
  peer_->receive_segment(segment);
  schedule_delivery(Duration::zero());
}

void Socket::receive_segment(const Segment& segment) {
  if (segment.type == SegmentType::kConnect) {
    on_request_(*this);
  } else if (loop_ == nullptr) {
    close("connection reset");
  } else if (segment.type == SegmentType::kAccept) {
    is_established_ = true;
    request_flush();
  } else {
    append_bytes(received_bytes_, segment.data);
    unacknowledged_size_ += segment.data.size();
    has_unpresented_bytes_ |= !segment.data.empty();
    received_close_reason_ = segment.close_reason;
    request_read();
  }
}

void Socket::request_read() {
  if (loop_ == nullptr || std::exchange(is_read_requested_, true)) return;
  loop_->post_event([self = share_ownership()] { self->read_received_bytes(); });
}

void Socket::read_received_bytes() {
  is_read_requested_ = false;
  if (loop_ == nullptr || is_reading_paused_) return;
  PAIRSTORE_CHECK(handler_ != nullptr);
  if (!link_.is_blocked()) {
    peer_->used_window_size_ -= std::exchange(unacknowledged_size_, 0);
    peer_->request_flush();
  }
  if (std::exchange(has_unpresented_bytes_, false) && !received_bytes_.empty()) {
    const size_t consumed_size = handler_->handle_data(received_bytes_);
    if (loop_ == nullptr) return;
    PAIRSTORE_CHECK(consumed_size <= received_bytes_.size());
    remove_prefix(received_bytes_, consumed_size);
  }
  if (received_close_reason_ != nullptr && !is_reading_paused_ && !is_read_requested_) {
    close();
    handler_->handle_close({ErrorCode::kUnavailable, received_close_reason_});
  }
}

}  // namespace pairstore::simulation
