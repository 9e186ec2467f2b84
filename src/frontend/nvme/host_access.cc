#include "frontend/nvme/host_access.h"

#include "protocol/principal.h"

namespace pairstore::nvme {

std::optional<HostIdentity> find_host(const PoolState& state, const std::string& nqn) {
  const proto::HostRecord* host = state.get_access().get_hosts().find_by_nqn(nqn);
  if (host == nullptr) return std::nullopt;
  return HostIdentity{.nqn = nqn,
                      .name = host->name(),
                      .credential_id = host->credential_id(),
                      .allows_nqn_alone = host->allows_nqn_alone()};
}

ChapSecrets derive_chap_secrets(const ClusterConfig& cluster, const HostIdentity& host) {
  const Principal principal = host.get_principal();
  return {.host = derive_host_key(cluster.secret, principal, HostKeyUse::kNvmeHost),
          .controller = derive_host_key(cluster.secret, principal, HostKeyUse::kNvmeController)};
}

NamespaceMap list_namespaces(const PoolState& state, const HostIdentity& host) {
  const AccessControl& access = state.get_access();
  NamespaceMap namespaces;
  for (const Volume& volume : access.select_mapped_volumes(host.credential_id, "")) {
    namespaces[volume.id()] = {
        .name = volume.name(),
        .size_bytes = volume.size_bytes(),
        .is_read_only = !access.check_mapping(host.credential_id, volume.id(), /*is_write=*/true)};
  }
  return namespaces;
}

}  // namespace pairstore::nvme
