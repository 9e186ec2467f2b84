#include "runtime/linux/optional_tls_stream.h"

#include "runtime/tls/tls_contexts.h"

namespace pairstore {
namespace {

using TlsStarter =
    std::function<std::unique_ptr<DetachableStream>(std::unique_ptr<TransportStream> transport)>;

class OptionalTlsStream final : public DetachableStream, private StreamHandler {
 public:
  OptionalTlsStream(std::unique_ptr<TransportStream> transport, TlsStarter start_tls)
      : stream_(std::move(transport)), start_tls_(std::move(start_tls)) {
    stream_->set_handler(*this);
  }

  void set_handler(StreamHandler& handler) override {
    handler_ = &handler;
    if (!start_tls_) stream_->set_handler(handler);
  }
  void send(std::span<const ByteSpan> parts) override {
    PAIRSTORE_CHECK(!start_tls_);
    stream_->send(parts);
  }
  [[nodiscard]] size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  [[nodiscard]] std::optional<size_t> find_unacknowledged_bytes() const override {
    return stream_->find_unacknowledged_bytes();
  }
  void set_reading_paused(bool is_paused) override { stream_->set_reading_paused(is_paused); }
  [[nodiscard]] std::string get_peer_host() const override { return stream_->get_peer_host(); }
  [[nodiscard]] std::optional<uint64_t> get_key_id() const override {
    return stream_->get_key_id();
  }
  DetachedStream detach() override { return stream_->detach(); }

 private:
  // Called once. Afterwards stream_ calls handler_ directly.
  size_t handle_data(ByteSpan data) override {
    const TlsStarter start_tls = std::exchange(start_tls_, nullptr);
    auto& transport = dynamic_cast<TransportStream&>(*stream_);
    if (data.front() == std::byte{SSL3_RT_HANDSHAKE}) {
      std::ignore = stream_.release();
      stream_ = start_tls(std::unique_ptr<TransportStream>(&transport));
    }
    stream_->set_handler(*handler_);
    // Resuming presents data to the transport's new handler.
    transport.set_reading_paused(true);
    transport.set_reading_paused(false);
    return 0;
  }
  void handle_close(const Error& error) override { handler_->handle_close(error); }

  std::unique_ptr<DetachableStream> stream_;
  TlsStarter start_tls_;  // Null once the first byte has arrived.
  StreamHandler* handler_ = nullptr;
};

}  // namespace

std::unique_ptr<DetachableStream> accept_tls_stream(
    EventLoop& loop, std::unique_ptr<TransportStream> transport,
    const std::shared_ptr<SSL_CTX>& context, const Address& server_address,
    const std::shared_ptr<JobPool::Queue>& handshaker) {
  auto start_tls = [&loop, context, server_address,
                    handshaker](std::unique_ptr<TransportStream> stream) {
    return create_tls_stream(loop, std::move(stream), create_server_session(*context),
                             server_address, handshaker);
  };
  if (!server_address.tls->find_pre_shared_key) return start_tls(std::move(transport));
  return std::make_unique<OptionalTlsStream>(std::move(transport), std::move(start_tls));
}

}  // namespace pairstore
