// Which connections use TLS, and where their certificates are.
#pragma once

#include "config/cluster_config.h"

namespace pairstore {

// The stem of the certificate authority's files. No node may have this name.
inline constexpr const char* kAuthorityName = "ca";

struct NodeAddresses {
  std::string node_name;
  std::vector<Address> addresses;
  bool is_etcd_client = false;
};

// Returns every node that listens.
std::vector<NodeAddresses> list_node_addresses(const ClusterConfig& config);

bool is_loopback_host(const std::string& host);
bool is_tls_required(const ClusterConfig& config, const Address& address);
// True if any address of the cluster requires TLS.
bool is_tls_required(const ClusterConfig& config);
TlsOptions get_tls_options(const ClusterConfig& config, const std::string& node_name);
// Returns address with the TlsOptions that it requires, if any.
Address add_tls_options(const ClusterConfig& config, const std::string& node_name, Address address);

std::string get_certificate_path(const ClusterConfig& config, const std::string& name);
std::string get_private_key_path(const ClusterConfig& config, const std::string& name);

}  // namespace pairstore
