#include "telemetry/http/http_server.h"

#include <absl/strings/match.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "runtime/linux/uring_runtime.h"
#include "telemetry/http/request_parser.h"

namespace pairstore {
namespace {

// Closing a socket with unread input resets the connection, and the client can lose the response.
// So after a request with an error, input is discarded until the client closes, or for this long.
constexpr Duration kLingerTimeout = std::chrono::seconds(1);

class HttpConnection final : private StreamHandler {
 public:
  // on_close must destroy this object. It is not called between on_request and send_response().
  HttpConnection(Clock& clock, const HttpServerOptions& options, std::unique_ptr<Stream> stream,
                 Callback<HttpRequest> on_request, Callback<> on_close)
      : stream_(std::move(stream)),
        parser_(options.max_body_size),
        transfer_timeout_(options.transfer_timeout),
        on_request_(std::move(on_request)),
        close_timer_(clock.create_timer(std::move(on_close))) {
    parser_.get_request().client_host = stream_->get_peer_host();
    stream_->set_handler(*this);
    close_timer_->start(transfer_timeout_);
  }

  [[nodiscard]] bool is_waiting_for_response() const { return !close_timer_->is_pending(); }

  void send_response(std::string_view text) {
    if (!stream_) {
      close_timer_->start(Duration::zero());
      return;
    }
    send_text(text);
    close_timer_->start(has_request_error_ ? kLingerTimeout : transfer_timeout_);
  }

 private:
  size_t handle_data(ByteSpan data) override {
    if (parser_.is_done()) return data.size();
    const size_t consumed_size = parser_.parse_bytes(data);
    HttpRequest& request = parser_.get_request();
    if (parser_.is_done()) {
      close_timer_->cancel();
      has_request_error_ = request.error.has_value();
      stream_->set_reading_paused(!has_request_error_);
      on_request_(request);
    } else if (absl::EqualsIgnoreCase(request.get_header("expect"), "100-continue")) {
      request.headers.erase("expect");
      send_text("HTTP/1.1 100 Continue\r\n\r\n");
    }
    return consumed_size;
  }

  void handle_drain() override {
    if (parser_.is_done() && !is_waiting_for_response() && !has_request_error_) {
      close_timer_->start(Duration::zero());
    }
  }

  void handle_close(const Error& /*error*/) override {
    stream_.reset();
    if (!is_waiting_for_response()) close_timer_->start(Duration::zero());
  }

  void send_text(std::string_view text) { stream_->send(std::array{view_as_bytes(text)}); }

  std::unique_ptr<Stream> stream_;  // Null once the client has disconnected.
  HttpRequestParser parser_;
  Duration transfer_timeout_;
  Callback<HttpRequest> on_request_;
  std::unique_ptr<Timer> close_timer_;
  bool has_request_error_ = false;
};

class EventLoopHttpServer final : public HttpServer {
 public:
  EventLoopHttpServer(std::unique_ptr<UringRuntime> runtime, HttpServerOptions options)
      : runtime_(std::move(runtime)),
        options_(std::move(options)),
        workers_(options_.thread_count) {}

  ~EventLoopHttpServer() override {
    workers_.stop();
    workers_.join();
    runtime_->stop();
  }

  Status start_listening(const Address& address) {
    auto listener =
        runtime_->listen(address, std::bind_front(&EventLoopHttpServer::accept_connection, this));
    if (!listener) return forward_error(listener);
    listener_ = std::move(*listener);
    loop_thread_ = std::jthread([this] { runtime_->run(); });
    return {};
  }

 private:
  void accept_connection(std::unique_ptr<Stream> stream) {
    if (connections_.size() == options_.max_connection_count) {
      const auto oldest = std::ranges::find_if(
          connections_, [](const auto& entry) { return !entry.second.is_waiting_for_response(); });
      if (oldest == connections_.end()) return;
      connections_.erase(oldest);
    }
    const uint64_t id = next_connection_id_++;
    connections_.try_emplace(id, *runtime_, options_, std::move(stream),
                             std::bind_front(&EventLoopHttpServer::submit_request, this, id),
                             [this, id] { connections_.erase(uint64_t{id}); });
  }

  void submit_request(uint64_t connection_id, HttpRequest request) {
    boost::asio::post(workers_, [this, connection_id, request = std::move(request)] {
      std::string text = encode_http_response(request, options_.handle_request(request));
      runtime_->post([this, connection_id, text = std::move(text)] {
        connections_.at(connection_id).send_response(text);
      });
    });
  }

  std::unique_ptr<UringRuntime> runtime_;
  const HttpServerOptions options_;
  boost::asio::thread_pool workers_;  // Queues at most one request per connection.
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, HttpConnection> connections_;  // By ID, so the oldest is first.
  uint64_t next_connection_id_ = 0;
  std::jthread loop_thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> start_http_server(const Address& address,
                                                      HttpServerOptions options) {
  auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  auto server = std::make_unique<EventLoopHttpServer>(std::move(*runtime), std::move(options));
  if (const Status status = server->start_listening(address); !status) return forward_error(status);
  return server;
}

}  // namespace pairstore
