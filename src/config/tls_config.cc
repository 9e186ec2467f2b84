#include "config/tls_config.h"

#include <algorithm>

namespace pairstore {

// Resolves no name, so that every machine comes to the same result.
bool is_loopback_host(const std::string& host) {
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string::npos);
}

std::vector<NodeAddresses> list_node_addresses(const ClusterConfig& config) {
  std::vector<NodeAddresses> nodes;
  for (const PairConfig& pair : config.pairs) {
    for (const ControllerConfig& controller : pair.controllers) {
      nodes.push_back({controller.name, {controller.address, controller.link_address}});
    }
    for (const ShelfConfig& shelf : pair.shelves) nodes.push_back({shelf.name, {shelf.address}});
  }
  for (const ManagerConfig& manager : config.managers) {
    nodes.push_back({manager.name, {manager.address}, /*is_etcd_client=*/true});
  }
  for (const EtcdMemberConfig& member : config.etcd_members) {
    nodes.push_back({member.name, {member.address}, /*is_etcd_client=*/true});
  }
  return nodes;
}

bool is_tls_required(const ClusterConfig& config, const Address& address) {
  if (address.port == 0) return false;  // A Unix socket never leaves the machine.
  const TlsMode mode = config.settings.tls.mode;
  return mode == TlsMode::kAuto ? !is_loopback_host(address.host) : mode == TlsMode::kAlways;
}

bool is_tls_required(const ClusterConfig& config) {
  return std::ranges::any_of(list_node_addresses(config), [&](const NodeAddresses& node) {
    return std::ranges::any_of(
        node.addresses, [&](const Address& address) { return is_tls_required(config, address); });
  });
}

TlsOptions get_tls_options(const ClusterConfig& config, const std::string& node_name) {
  return {.node_name = node_name,
          .authority_pem = config.authority_pem,
          .certificate_path = get_certificate_path(config, node_name),
          .key_path = get_private_key_path(config, node_name)};
}

Address add_tls_options(const ClusterConfig& config, const std::string& node_name,
                        Address address) {
  if (is_tls_required(config, address)) {
    address.tls = std::make_shared<TlsOptions>(get_tls_options(config, node_name));
  }
  return address;
}

std::string get_certificate_path(const ClusterConfig& config, const std::string& name) {
  return fmt::format("{}/{}.crt", config.certificate_directory, name);
}

std::string get_private_key_path(const ClusterConfig& config, const std::string& name) {
  return fmt::format("{}/{}.key", config.certificate_directory, name);
}

}  // namespace pairstore
