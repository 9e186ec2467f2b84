// What the pool's state allows an NVMe host to do.
#pragma once

#include <memory>
#include <set>

#include "config/cluster_config.h"
#include "frontend/access_view.h"
#include "frontend/nvme/chap_crypto.h"

namespace pairstore::nvme {

// An association ends when any of these values changes.
struct HostIdentity {
  std::string nqn;
  std::string name;
  CredentialId credential_id;
  bool allows_nqn_alone;
  bool allows_multiple_addresses;

  [[nodiscard]] Principal get_principal() const {
    return {.host_name = name, .credential_id = credential_id};
  }
  bool operator==(const HostIdentity&) const = default;
};

struct Namespace : MappedVolume {
  VolumeId volume_id = 0;

  bool operator==(const Namespace&) const = default;
};
using NamespaceMap = std::map<uint32_t, Namespace>;  // By NSID.

// The hosts of an AccessView by NQN. It is never changed, so any thread may read it.
class HostIndex {
 public:
  // Shares with previous, which may be null, what the two views have in common.
  HostIndex(std::shared_ptr<const AccessView> view, const HostIndex* previous);

  // Returns null if no registered host has the NQN.
  [[nodiscard]] const HostView* find_host(const std::string& nqn) const;
  [[nodiscard]] const AccessView* get_view() const { return view_.get(); }

 private:
  using Bucket = std::set<std::pair<std::string, std::string>>;  // NQNs and their hosts' names.

  std::shared_ptr<const AccessView> view_;
  // By get_host_bucket() of the NQN. An empty one may be null.
  std::array<std::shared_ptr<const Bucket>, kHostBucketCount> buckets_;
};

HostIdentity get_host_identity(const HostView& host);
// Returns the subsystem with that NQN, if one of the host's volumes has moved here with it.
std::optional<SubsystemName> find_moved_subsystem(const HostView& host, std::string_view nqn);
std::vector<ChapSecrets> derive_chap_secrets(const ClusterConfig& cluster,
                                             const std::string& host_name,
                                             std::span<const CredentialId> credential_ids);

}  // namespace pairstore::nvme
