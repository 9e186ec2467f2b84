// Converts between a cluster's configuration and what another cluster stores of it.
#pragma once

#include "config/cluster_config.h"
#include "protocol/replication.pb.h"

namespace pairstore {

// Returns the controllers and pools of pools, and the authority of their certificates.
proto::RemoteSite describe_site(const ClusterConfig& config, const std::vector<PoolLocator>& pools);

// Encrypts or decrypts the 32 bytes of a remote's key with the local cluster secret, because etcd
// and the pools' metadata are not encrypted.
std::string apply_key_mask(std::string_view cluster_secret, const proto::RemoteSite& site,
                           std::string key);

// Returns the configuration with which this cluster is a client of site.
Result<ClusterConfig> make_remote_config(std::string_view cluster_secret,
                                         const proto::RemoteSite& site);

}  // namespace pairstore
