#include "api/http_transport.h"

namespace pairstore {

Result<std::unique_ptr<httplib::Server>> create_http_server(const TlsFiles& tls_files) {
  if (!tls_files.is_enabled()) return std::make_unique<httplib::Server>();
  auto server = std::make_unique<httplib::SSLServer>(tls_files.certificate.c_str(),
                                                     tls_files.private_key.c_str());
  if (server->is_valid()) return server;
  return make_error(ErrorCode::kInvalidArgument, "cannot load certificate {} with private key {}",
                    tls_files.certificate, tls_files.private_key);
}

std::unique_ptr<httplib::Client> create_http_client(const Address& address,
                                                    const TlsFiles& tls_files, Duration timeout) {
  auto client = std::make_unique<httplib::Client>(
      (tls_files.is_enabled() ? "https://" : "http://") + address.to_string(),
      tls_files.certificate, tls_files.private_key);
  client->set_ca_cert_path(tls_files.authority_certificate);
  client->set_tcp_nodelay(true);
  client->set_url_encode(false);
  client->set_connection_timeout(std::min(timeout, kHttpConnectTimeout));
  client->set_read_timeout(timeout);
  client->set_write_timeout(timeout);
  return client;
}

}  // namespace pairstore
