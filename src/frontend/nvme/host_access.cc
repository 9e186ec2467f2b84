#include "frontend/nvme/host_access.h"

#include "frontend/nvme/identifiers.h"
#include "protocol/host_rules.h"

namespace pairstore::nvme {
namespace {

// Returns the hosts of one of view's buckets that have an NQN, and do not have it in other_view.
std::vector<const proto::HostRecord*> select_distinct_hosts(const AccessView* view,
                                                            const AccessView* other_view,
                                                            uint32_t index) {
  std::vector<const proto::HostRecord*> records;
  if (view == nullptr ||
      (other_view != nullptr && view->buckets.at(index) == other_view->buckets.at(index))) {
    return records;
  }
  for (const HostView& host : *view->buckets.at(index)) {
    const std::string& nqn = host.record.nqn();
    const HostView* other =
        other_view == nullptr ? nullptr : other_view->find_host(host.record.name());
    if (!nqn.empty() && (other == nullptr || other->record.nqn() != nqn)) {
      records.push_back(&host.record);
    }
  }
  return records;
}

}  // namespace

HostIndex::HostIndex(std::shared_ptr<const AccessView> view, const HostIndex* previous)
    : view_(std::move(view)) {
  const AccessView* previous_view = previous == nullptr ? nullptr : previous->get_view();
  if (previous != nullptr) buckets_ = previous->buckets_;
  std::map<uint32_t, std::shared_ptr<Bucket>> changed_buckets;
  const auto get_writable_bucket = [&](const std::string& nqn) -> Bucket& {
    const uint32_t index = get_host_bucket(nqn);
    std::shared_ptr<Bucket>& bucket = changed_buckets[index];
    std::shared_ptr<const Bucket>& shared = buckets_.at(index);
    if (!bucket) shared = bucket = std::make_shared<Bucket>(shared ? *shared : Bucket());
    return *bucket;
  };
  for (uint32_t index = 0; index < kHostBucketCount; ++index) {
    for (const proto::HostRecord* host : select_distinct_hosts(previous_view, get_view(), index)) {
      get_writable_bucket(host->nqn()).erase({host->nqn(), host->name()});
    }
    for (const proto::HostRecord* host : select_distinct_hosts(get_view(), previous_view, index)) {
      get_writable_bucket(host->nqn()).emplace(host->nqn(), host->name());
    }
  }
}

const HostView* HostIndex::find_host(const std::string& nqn) const {
  const std::shared_ptr<const Bucket>& bucket = buckets_.at(get_host_bucket(nqn));
  if (!bucket) return nullptr;
  const auto entry = bucket->lower_bound({nqn, ""});
  return entry != bucket->end() && entry->first == nqn ? view_->find_host(entry->second) : nullptr;
}

HostIdentity get_host_identity(const HostView& host) {
  return {.nqn = host.record.nqn(),
          .name = host.record.name(),
          .credential_id = host.record.credential_id(),
          .allows_nqn_alone = host.record.allows_nqn_alone(),
          .allows_multiple_addresses = host.record.allows_multiple_addresses()};
}

std::optional<SubsystemName> find_moved_subsystem(const HostView& host, std::string_view nqn) {
  for (const auto& [volume_id, volume] : *host.volumes) {
    if (volume.subsystem && format_subsystem_nqn(*volume.subsystem) == nqn) return volume.subsystem;
  }
  return std::nullopt;
}

std::vector<ChapSecrets> derive_chap_secrets(const ClusterConfig& cluster,
                                             const std::string& host_name,
                                             std::span<const CredentialId> credential_ids) {
  std::vector<ChapSecrets> secrets;
  for (const CredentialId credential_id : credential_ids) {
    const Principal principal{.host_name = host_name, .credential_id = credential_id};
    secrets.push_back(
        {.credential_id = credential_id,
         .host = derive_host_key(cluster.secret, principal, HostKeyUse::kNvmeHost),
         .controller = derive_host_key(cluster.secret, principal, HostKeyUse::kNvmeController)});
  }
  return secrets;
}

}  // namespace pairstore::nvme
