#include "config/certificates/certificate_directory.h"

#include <algorithm>
#include <filesystem>

#include "config/config_file.h"
#include "config/private_file.h"
#include "config/tls_config.h"
#include "runtime/tls/certificates.h"

namespace pairstore {
namespace {

// The certificate is written last, so that it never exists without its key.
Status write_certified_key(const ClusterConfig& config, const std::string& name,
                           const CertifiedKey& key) {
  Status status = write_private_file(get_private_key_path(config, name), key.encode_key());
  if (!status) return status;
  return write_private_file(get_certificate_path(config, name), key.encode_certificate());
}

bool has_current_certificate(const ClusterConfig& config, const CertificateRequest& request) {
  const Result<CertifiedKey> server =
      load_server_key(get_tls_options(config, request.node_name), kCertificateRenewalPeriod);
  return server && std::ranges::all_of(request.hosts, [&server](const std::string& host) {
           return is_host_certified(*server->certificate, host);
         });
}

Status create_node_certificate(const ClusterConfig& config, const CertificateRequest& request,
                               Duration lifetime) {
  const Result<CertifiedKey> authority = load_certified_key(
      get_certificate_path(config, kAuthorityName), get_private_key_path(config, kAuthorityName));
  if (!authority) {
    return make_error(authority.error().code,
                      "{}; run the command on the machine that has that key",
                      authority.error().message);
  }
  const Result<CertifiedKey> node = issue_certificate(*authority, request, lifetime);
  return node ? write_certified_key(config, request.node_name, *node) : forward_error(node);
}

}  // namespace

Result<std::vector<std::string>> create_missing_certificates(ClusterConfig config,
                                                             Duration lifetime) {
  std::vector<std::string> created_names;
  std::error_code ignored_error;  // Writing a file reports it.
  std::filesystem::create_directories(config.certificate_directory, ignored_error);
  if (!std::filesystem::exists(get_certificate_path(config, kAuthorityName), ignored_error)) {
    const std::string key_path = get_private_key_path(config, kAuthorityName);
    if (std::filesystem::exists(key_path, ignored_error)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{} exists, but {} is missing; copy that certificate from a node, or move "
                        "the key away to create a new authority",
                        key_path, get_certificate_path(config, kAuthorityName));
    }
    const CertifiedKey authority = create_authority();
    if (const Status status = write_certified_key(config, kAuthorityName, authority); !status) {
      return forward_error(status);
    }
    created_names.emplace_back(kAuthorityName);
  }
  if (const Status status = load_authority(config); !status) return forward_error(status);
  for (const NodeAddresses& node : list_node_addresses(config)) {
    CertificateRequest request{.node_name = node.node_name, .is_etcd_client = node.is_etcd_client};
    for (const Address& address : node.addresses) request.hosts.push_back(address.host);
    if (has_current_certificate(config, request)) continue;
    if (const Status status = create_node_certificate(config, request, lifetime); !status) {
      return forward_error(status);
    }
    created_names.push_back(node.node_name);
  }
  return created_names;
}

}  // namespace pairstore
