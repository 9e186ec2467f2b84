#include "api/http_transport.h"

#include "config/tls_config.h"
#include "tls/tls_contexts.h"

namespace pairstore {

Result<std::unique_ptr<httplib::Server>> create_http_server(const Address& address) {
  if (!address.tls) return std::make_unique<httplib::Server>();
  Status status;
  auto server = std::make_unique<httplib::SSLServer>([&](SSL_CTX& context) {
    status = present_certificate(context, *address.tls);
    return status.has_value();
  });
  if (!status) return forward_error(status);
  return server;
}

std::unique_ptr<httplib::Client> create_http_client(const Address& address, Duration timeout) {
  auto client = std::make_unique<httplib::Client>((address.tls ? "https://" : "http://") +
                                                  address.to_string());
  if (address.tls) {
    // OpenSSL verifies in the handshake instead. The library would trust the system's authorities.
    client->enable_server_certificate_verification(false);
    require_certificate(*client->ssl_context(), *address.tls);
  }
  client->set_tcp_nodelay(true);
  client->set_url_encode(false);
  client->set_connection_timeout(std::min(timeout, kHttpConnectTimeout));
  client->set_read_timeout(timeout);
  client->set_write_timeout(timeout);
  return client;
}

std::string describe_http_error(httplib::Error error) {
  const std::string tls_reason = take_openssl_error();
  if (error != httplib::Error::SSLConnection) return httplib::to_string(error);
  return fmt::format("TLS failed: {} (if a certificate has expired, {})", tls_reason,
                     kCertificateAdvice);
}

Result<std::jthread> start_http_server(httplib::Server& server, const Address& address,
                                       size_t thread_count, Duration socket_timeout) {
  server.new_task_queue = [thread_count] { return new httplib::ThreadPool(thread_count); };
  // An idle connection would occupy a thread.
  server.set_keep_alive_max_count(1);
  server.set_read_timeout(socket_timeout).set_write_timeout(socket_timeout);
  server.set_keep_alive_timeout(std::chrono::ceil<std::chrono::seconds>(socket_timeout).count());
  server.set_tcp_nodelay(true);

  // The library's default, SO_REUSEPORT, would let two processes share a port.
  const auto listener = std::make_shared<int>();
  server.set_socket_options([listener](int descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    *listener = descriptor;
  });
  // The second call replaces the backlog of 5 that is compiled into the library.
  if (!server.bind_to_port(address.host, address.port) || listen(*listener, SOMAXCONN) != 0) {
    return make_error(ErrorCode::kUnavailable,
                      "cannot listen on {}; check that the address is local and not in use",
                      address.to_string());
  }
  std::jthread thread([&server](const std::stop_token& stop_token) {
    const std::stop_callback stop_server(stop_token, [&server] { server.stop(); });
    PAIRSTORE_CHECK(server.listen_after_bind());
  });
  while (!server.is_running()) std::this_thread::yield();  // Until then, stop() has no effect.
  return thread;
}

}  // namespace pairstore
