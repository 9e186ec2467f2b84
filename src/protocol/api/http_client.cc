#include "protocol/api/http_client.h"

#include "config/tls_config.h"
#include "runtime/tls/tls_contexts.h"

namespace pairstore {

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

}  // namespace pairstore
