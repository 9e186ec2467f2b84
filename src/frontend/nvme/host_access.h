// What the pool's state allows an NVMe host to do.
#pragma once

#include <map>

#include "config/cluster_config.h"
#include "frontend/nvme/chap_crypto.h"
#include "pool/state/pool_state.h"

namespace pairstore::nvme {

struct HostIdentity {
  std::string nqn;
  std::string name;
  CredentialId credential_id;
  bool allows_nqn_alone;

  [[nodiscard]] Principal get_principal() const {
    return {.host_name = name, .credential_id = credential_id};
  }
  bool operator==(const HostIdentity&) const = default;
};

struct Namespace {
  std::string name;
  uint64_t size_bytes = 0;
  bool is_read_only = false;

  bool operator==(const Namespace&) const = default;
};

using NamespaceMap = std::map<VolumeId, Namespace>;

std::optional<HostIdentity> find_host(const PoolState& state, const std::string& nqn);
ChapSecrets derive_chap_secrets(const ClusterConfig& cluster, const HostIdentity& host);
NamespaceMap list_namespaces(const PoolState& state, const HostIdentity& host);

}  // namespace pairstore::nvme
