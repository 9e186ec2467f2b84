#include "daemon/nodes/cuttable_network.h"

namespace pairstore {

struct CuttableNetwork::RetainedStream final : StreamHandler {
  size_t handle_data(ByteSpan data) override { return data.size(); }
  void handle_close(const Error& /*error*/) override { stream.reset(); }

  std::unique_ptr<Stream> stream;
};

class CuttableNetwork::CuttableStream final : public StreamDecorator, private StreamHandler {
 public:
  // inner is null if the connection attempt was dropped.
  CuttableStream(CuttableNetwork& network, std::unique_ptr<Stream> inner)
      : network_(network),
        entry_(network.streams_.insert(network.streams_.end(), this)),
        inner_(std::move(inner)),
        has_dropped_(!inner_) {
    if (inner_) inner_->set_handler(*this);
  }

  ~CuttableStream() override {
    network_.streams_.erase(entry_);
    if (inner_ && network_.is_cut_) network_.retain_until_healed(std::move(inner_));
  }

  void close_if_incomplete() {
    if (!has_dropped_ || close_timer_) return;
    inner_.reset();
    close_timer_ = network_.runtime_.create_timer(
        [this] { report_close({ErrorCode::kUnavailable, "the pair link was cut"}); });
    close_timer_->start(Duration::zero());
  }

  // A later cut then applies only at the other end, which suffices for both directions.
  std::unique_ptr<Stream>* find_inner_stream() override {
    return has_dropped_ || network_.is_cut_ ? nullptr : &inner_;
  }

  void set_handler(StreamHandler& handler) override { handler_ = &handler; }
  void send(std::span<const ByteSpan> parts) override {
    if (admit_traffic()) inner_->send(parts);
  }
  [[nodiscard]] size_t get_queued_bytes() const override {
    return inner_ ? inner_->get_queued_bytes() : 0;
  }
  void set_reading_paused(bool is_paused) override {
    if (inner_) inner_->set_reading_paused(is_paused);
  }

 private:
  // Returns false if the current event must be dropped. After one drop, all events are dropped.
  bool admit_traffic() {
    has_dropped_ = has_dropped_ || network_.is_cut_;
    return !has_dropped_;
  }

  void report_close(const Error& error) {
    if (handler_ != nullptr) std::exchange(handler_, nullptr)->handle_close(error);
  }

  size_t handle_data(ByteSpan data) override {
    return admit_traffic() ? handler_->handle_data(data) : data.size();
  }
  void handle_drain() override { handler_->handle_drain(); }
  void handle_close(const Error& error) override {
    if (admit_traffic()) report_close(error);
  }

  CuttableNetwork& network_;
  const std::list<CuttableStream*>::iterator entry_;
  std::unique_ptr<Stream> inner_;
  bool has_dropped_;
  StreamHandler* handler_ = nullptr;
  std::unique_ptr<Timer> close_timer_;
};

class CuttableNetwork::CuttableDatagramSocket final : public DatagramSocket {
 public:
  CuttableDatagramSocket(const CuttableNetwork& network, std::unique_ptr<DatagramSocket> inner)
      : network_(network), inner_(std::move(inner)) {}

  void send_datagram(ByteSpan datagram) override {
    if (!network_.is_cut_) inner_->send_datagram(datagram);
  }
  std::optional<Bytes> receive_datagram() override {
    std::optional<Bytes> datagram = inner_->receive_datagram();
    if (network_.is_cut_) datagram.reset();
    return datagram;
  }
  [[nodiscard]] int get_descriptor() const override { return inner_->get_descriptor(); }

 private:
  const CuttableNetwork& network_;
  std::unique_ptr<DatagramSocket> inner_;
};

CuttableNetwork::CuttableNetwork(Runtime& runtime) : runtime_(runtime) {}

CuttableNetwork::~CuttableNetwork() = default;

void CuttableNetwork::set_cut(bool is_cut) {
  is_cut_ = is_cut;
  if (is_cut) return;
  retained_streams_.clear();
  for (CuttableStream* stream : streams_) stream->close_if_incomplete();
}

std::unique_ptr<Stream> CuttableNetwork::connect(const Address& address) {
  return std::make_unique<CuttableStream>(*this, is_cut_ ? nullptr : runtime_.connect(address));
}

Result<std::unique_ptr<Listener>> CuttableNetwork::listen(
    const Address& address, Callback<std::unique_ptr<Stream>> on_accept) {
  return runtime_.listen(
      address, [this, on_accept = std::move(on_accept)](std::unique_ptr<Stream> stream) mutable {
        if (is_cut_) {
          retain_until_healed(std::move(stream));
        } else {
          on_accept(std::make_unique<CuttableStream>(*this, std::move(stream)));
        }
      });
}

Result<std::unique_ptr<DatagramSocket>> CuttableNetwork::open_datagram_socket(
    const Address& local_address, const Address& peer_address) {
  auto socket = runtime_.open_datagram_socket(local_address, peer_address);
  if (!socket) return socket;
  return std::make_unique<CuttableDatagramSocket>(*this, std::move(*socket));
}

void CuttableNetwork::retain_until_healed(std::unique_ptr<Stream> stream) {
  retained_streams_.remove_if([](const RetainedStream& retained) { return !retained.stream; });
  RetainedStream& retained = retained_streams_.emplace_back();
  retained.stream = std::move(stream);
  retained.stream->set_handler(retained);
}

}  // namespace pairstore
