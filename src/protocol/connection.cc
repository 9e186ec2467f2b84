#include "protocol/connection.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "base/audit.h"
#include "base/lifetime_guard.h"
#include "base/logger.h"
#include "protocol/handshake.h"

namespace pairstore {
namespace {

constexpr Duration kRefusalLogInterval = std::chrono::seconds(10);

// An unauthenticated peer can choose neither an arbitrary code nor control characters for a log.
Error decode_error_frame(ByteSpan body, bool is_authenticated) {
  ErrorCode code = consume_struct<ErrorCode>(body).value_or(ErrorCode::kProtocolError);
  const bool is_allowed =
      is_authenticated ? code != ErrorCode::kOk
                       : code == ErrorCode::kPermissionDenied || code == ErrorCode::kUnavailable;
  if (!is_allowed) code = ErrorCode::kProtocolError;
  std::string message(view_as_text(body));
  std::ranges::replace_if(message, absl::ascii_iscntrl, '?');
  return {code, std::move(message)};
}

class FramedConnection final : public Connection, private StreamHandler {
 public:
  FramedConnection(Runtime& runtime, std::unique_ptr<Stream> stream, const Endpoint& endpoint)
      : runtime_(runtime),
        stream_(std::move(stream)),
        server_address_(endpoint.address),
        principal_(endpoint.principal),
        handshake_(std::make_unique<Handshake>(runtime, endpoint)),
        close_timer_(runtime.create_timer([this] { handle_close_timer(); })) {
    stream_->set_handler(*this);
    close_timer_->start(kHandshakeTimeout);
  }

  // Continues an accepted connection, whose stream is paused.
  FramedConnection(Runtime& runtime, std::unique_ptr<Stream> stream, Address server_address,
                   Principal principal)
      : runtime_(runtime),
        stream_(std::move(stream)),
        server_address_(std::move(server_address)),
        principal_(std::move(principal)),
        close_timer_(runtime.create_timer([this] { handle_close_timer(); })) {
    limit_received_frames();
    stream_->set_handler(*this);
    stream_->set_reading_paused(false);
  }

  void start_as_client(Service service) { write_frame(handshake_->start_as_client(service)); }
  void start_as_server(Callback<Service> on_authenticated) {
    on_authenticated_ = std::move(on_authenticated);
  }

  void set_callbacks(ConnectionCallbacks callbacks) override {
    callbacks_ = std::make_shared<ConnectionCallbacks>(std::move(callbacks));
  }

  void send_frame_parts(FrameType type, std::span<const ByteSpan> parts) override {
    if (close_error_) return;
    const size_t body_size = get_total_size(parts);
    PAIRSTORE_CHECK(body_size <= kMaxFrameBodySize);
    const FrameHeader header{static_cast<uint32_t>(body_size), type};
    absl::InlinedVector<ByteSpan, 8> frame{view_struct_bytes(header)};
    frame.insert(frame.end(), parts.begin(), parts.end());
    if (handshake_) {
      for (const ByteSpan part : frame) append_bytes(deferred_output_, part);
    } else {
      stream_->send(frame);
    }
  }

  void close_with_error(Error error) override {
    if (close_error_) return;
    HandshakeFrame frame{kErrorFrame, copy_bytes(view_struct_bytes(error.code))};
    append_bytes(frame.body, view_as_bytes(error.message.substr(0, kMaxHandshakeBodySize - 1)));
    write_frame(frame);
    close_error_ = std::move(error);
    close_timer_->start(Duration::zero());
  }

  [[nodiscard]] size_t get_queued_bytes() const override {
    if (!stream_) return 0;
    return handshake_ ? deferred_output_.size() : stream_->get_queued_bytes();
  }

  void set_reading_paused(bool is_paused) override {
    if (std::exchange(is_paused_, is_paused) == is_paused) return;
    if (is_established()) stream_->set_reading_paused(is_paused);
  }

  [[nodiscard]] const Principal& get_principal() const override { return principal_; }

  [[nodiscard]] std::string get_peer_host() const override {
    return stream_ ? stream_->get_peer_host() : "";
  }

  std::optional<PortableConnection> release() override {
    if (!is_established()) return std::nullopt;
    std::string peer_host = stream_->get_peer_host();
    stream_->set_reading_paused(true);
    std::unique_ptr<PortableStream> stream = runtime_.release_stream(stream_);
    if (!stream) {
      stream_->set_reading_paused(is_paused_);
      return std::nullopt;
    }
    return PortableConnection{std::move(stream), server_address_, principal_, std::move(peer_host)};
  }

 private:
  void limit_received_frames() {
    if (!principal_.is_administrator()) max_body_size_ = kMaxHostFrameBodySize;
  }

  [[nodiscard]] bool is_established() const { return !handshake_ && !close_error_; }

  size_t handle_data(ByteSpan data) override {
    const LifetimeGuard::Observer lifetime = lifetime_.make_observer();
    ByteSpan remaining = data;
    while (!lifetime.expired() && !close_error_ && (handshake_ || !is_paused_)) {
      ByteSpan body = remaining;
      const auto header = consume_struct<FrameHeader>(body);
      if (!header || !check_header(*header) || !admit_frame(*header, body)) break;
      if (body.size() < header->body_size) break;
      remaining = body.subspan(header->body_size);
      dispatch_frame(header->type, body.first(header->body_size));
    }
    return data.size() - remaining.size();
  }

  void handle_drain() override {
    if (is_established() && callbacks_->on_drain) retain_callbacks()->on_drain();
  }

  void handle_close(const Error& error) override {
    report_close(close_error_.value_or(Error{ErrorCode::kUnavailable, error.message}));
  }

  // Closes the connection and returns false if header is invalid.
  bool check_header(const FrameHeader& header) {
    const bool is_handshake_frame = handshake_ || header.type <= kLastHandshakeFrame;
    const size_t size_limit = is_handshake_frame ? kMaxHandshakeBodySize : max_body_size_;
    if (header.body_size <= size_limit) return true;
    close_with_error(
        {ErrorCode::kProtocolError,
         fmt::format("frame of {} bytes exceeds the limit of {} bytes; check that both "
                     "ends of the connection to {} are pairstore processes",
                     header.body_size, size_limit, server_address_.to_string())});
    return false;
  }

  bool admit_frame(const FrameHeader& header, ByteSpan input) {
    if (handshake_ || !callbacks_->admit_frame ||
        callbacks_->admit_frame(header,
                                input.first(std::min<size_t>(input.size(), header.body_size)))) {
      return true;
    }
    set_reading_paused(true);
    return false;
  }

  void dispatch_frame(FrameType type, ByteSpan body) {
    if (type == kErrorFrame) {
      report_close(decode_error_frame(body, /*is_authenticated=*/!handshake_));
    } else if (handshake_) {
      advance_handshake(type, body);
    } else if (type <= kLastHandshakeFrame) {
      close_with_error(
          {ErrorCode::kProtocolError,
           fmt::format("frame type {} is invalid after the handshake", std::to_underlying(type))});
    } else {
      retain_callbacks()->on_frame(type, body);
    }
  }

  void advance_handshake(FrameType type, ByteSpan body) {
    const auto result = handshake_->handle_frame(type, body);
    if (!result) {
      close_with_error(result.error());
      return;
    }
    if (const auto& response = *result) write_frame(*response);
    if (handshake_->is_complete()) finish_handshake();
  }

  void finish_handshake() {
    principal_ = handshake_->get_principal();
    const Service service = std::exchange(handshake_, nullptr)->get_service();
    close_timer_->cancel();
    if (is_paused_) stream_->set_reading_paused(true);
    if (on_authenticated_) {
      limit_received_frames();
      std::exchange(on_authenticated_, nullptr)(service);
    } else if (!deferred_output_.empty()) {
      const Bytes output = std::exchange(deferred_output_, {});
      stream_->send(std::array{ByteSpan(output)});
      if (stream_->get_queued_bytes() == 0) handle_drain();
    }
  }

  void write_frame(const HandshakeFrame& frame) {
    const FrameHeader header{static_cast<uint32_t>(frame.body.size()), frame.type};
    stream_->send(std::array{view_struct_bytes(header), ByteSpan(frame.body)});
  }

  void handle_close_timer() {
    report_close(close_error_.value_or(
        Error{ErrorCode::kUnavailable,
              fmt::format("handshake on the connection to {} timed out after {} s",
                          server_address_.to_string(), to_seconds(kHandshakeTimeout))}));
  }

  void report_close(const Error& error) {
    close_error_ = error;
    close_timer_->cancel();
    stream_.reset();
    retain_callbacks()->on_close(error);
  }

  // The copy keeps a running callback alive if it replaces the callbacks or destroys this object.
  [[nodiscard]] std::shared_ptr<ConnectionCallbacks> retain_callbacks() const { return callbacks_; }

  Runtime& runtime_;
  std::unique_ptr<Stream> stream_;  // Null once on_close has been called.
  Address server_address_;
  Principal principal_;
  size_t max_body_size_ = kMaxFrameBodySize;  // Of a received frame.
  std::unique_ptr<Handshake> handshake_;      // Null once the peer is authenticated.
  std::unique_ptr<Timer> close_timer_;        // Reports close_error_, or else a handshake timeout.
  std::shared_ptr<ConnectionCallbacks> callbacks_;
  Callback<Service> on_authenticated_;
  Bytes deferred_output_;  // Frames sent during the handshake.
  std::optional<Error> close_error_;
  bool is_paused_ = false;
  LifetimeGuard lifetime_;
};

// Owns accepted connections until their handshake ends.
class AuthenticatingListener final : public Listener {
 public:
  using AcceptCallback = Callback<Service, std::unique_ptr<Connection>>;

  AuthenticatingListener(Runtime& runtime, Endpoint endpoint, AcceptCallback on_accept)
      : runtime_(runtime),
        endpoint_(std::move(endpoint)),
        on_accept_(std::make_shared<AcceptCallback>(std::move(on_accept))) {}

  Status start_listening(Network& network) {
    auto listener = network.listen(endpoint_.address, [this](std::unique_ptr<Stream> stream) {
      add_stream(std::move(stream));
    });
    if (!listener) return forward_error(listener);
    listener_ = std::move(*listener);
    return {};
  }

 private:
  void add_stream(std::unique_ptr<Stream> stream) {
    if (connections_.size() == kMaxUnauthenticatedConnectionCount) {
      connections_.erase(connections_.begin());
    }
    const uint64_t id = next_connection_id_++;
    auto connection = std::make_unique<FramedConnection>(runtime_, std::move(stream), endpoint_);
    connection->set_callbacks({.on_close = [this, id](const Error& error) {
      log_refusal(error);
      connections_.erase(id);
    }});
    connection->start_as_server([this, id, on_accept = on_accept_](Service service) {
      auto authenticated_connection = std::move(connections_.extract(id).mapped());
      (*on_accept)(service, std::move(authenticated_connection));
    });
    connections_.emplace(id, std::move(connection));
  }

  void log_refusal(const Error& error) {
    if (error.is_retryable()) return;
    record_audit_event({.pool_name = endpoint_.pool_name,
                        .action = "connect to " + endpoint_.address.to_string(),
                        .result = std::unexpected(error)});
    // At a limited rate, because misconfigured clients retry.
    if (runtime_.get_time() < next_log_time_) return;
    next_log_time_ = runtime_.get_time() + kRefusalLogInterval;
    Logger(endpoint_.node_name)
        .log_warning("refused a connection on {}: {}", endpoint_.address.to_string(),
                     error.message);
  }

  Runtime& runtime_;
  Endpoint endpoint_;
  TimePoint next_log_time_ = TimePoint::min();
  std::shared_ptr<AcceptCallback> on_accept_;  // Shared, because it may destroy this object.
  std::map<uint64_t, std::unique_ptr<FramedConnection>> connections_;
  uint64_t next_connection_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

std::unique_ptr<Connection> open_connection(Runtime& runtime, Network& network,
                                            const Endpoint& endpoint, Service service) {
  auto connection =
      std::make_unique<FramedConnection>(runtime, network.connect(endpoint.address), endpoint);
  connection->start_as_client(service);
  return connection;
}

Result<std::unique_ptr<Connection>> resume_connection(Runtime& runtime,
                                                      PortableConnection connection) {
  auto stream = runtime.resume_stream(std::move(connection.stream));
  if (!stream) return forward_error(stream);
  return std::make_unique<FramedConnection>(runtime, std::move(*stream),
                                            std::move(connection.server_address),
                                            std::move(connection.principal));
}

Result<std::unique_ptr<Listener>> listen_for_connections(
    Runtime& runtime, Network& network, const Endpoint& endpoint,
    Callback<Service, std::unique_ptr<Connection>> on_accept) {
  auto listener = std::make_unique<AuthenticatingListener>(runtime, endpoint, std::move(on_accept));
  if (auto status = listener->start_listening(network); !status) return forward_error(status);
  return listener;
}

}  // namespace pairstore
