#include "frontend/nvme/host_access.h"

#include <algorithm>

#include "protocol/principal.h"

namespace pairstore::nvme {

const HostView* find_host(const AccessView& view, const std::string& nqn) {
  const auto host = std::ranges::find_if(
      view.hosts, [&nqn](const HostView& other) { return other.record.nqn() == nqn; });
  return nqn.empty() || host == view.hosts.end() ? nullptr : &*host;
}

HostIdentity get_host_identity(const HostView& host) {
  return {.nqn = host.record.nqn(),
          .name = host.record.name(),
          .credential_id = host.record.credential_id(),
          .allows_nqn_alone = host.record.allows_nqn_alone()};
}

ChapSecrets derive_chap_secrets(const ClusterConfig& cluster, const HostIdentity& host) {
  const Principal principal = host.get_principal();
  return {.host = derive_host_key(cluster.secret, principal, HostKeyUse::kNvmeHost),
          .controller = derive_host_key(cluster.secret, principal, HostKeyUse::kNvmeController)};
}

}  // namespace pairstore::nvme
