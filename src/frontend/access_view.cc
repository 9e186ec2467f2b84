#include "frontend/access_view.h"

#include "base/test_hooks.h"
#include "pool/state/pool_state.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

static_assert(kMaxMappedVolumeCount == kMaxVolumeCount);

MappedVolume add_target_identity(MappedVolume volume, const proto::TargetIdentity& identity) {
  volume.port_group_offset = static_cast<uint16_t>(identity.port_group_offset());
  volume.scsi_uuid = get_scsi_uuid(volume.uuid.to_bytes(), identity);
  if (!identity.has_subsystem()) return volume;
  volume.subsystem = SubsystemName::from_message(identity.subsystem());
  volume.namespace_id = identity.namespace_id();
  volume.has_nguid = identity.has_nguid();
  return volume;
}

MappedVolume describe_standby_mapping(const AccessControl& access,
                                      const proto::StandbyMapping& standby) {
  return add_target_identity(
      {.name = standby.volume_name(),
       .uuid = Uuid::from_bytes(standby.volume_uuid()).value_or(Uuid()),
       .size_bytes = standby.size_bytes(),
       .has_nguid = access.has_nguid(standby.volume_id()),
       .is_read_only = standby.is_read_only(),
       .lun = standby.has_lun() ? std::optional<uint16_t>(standby.lun()) : std::nullopt,
       .standby_phase = standby.phase()},
      standby.target_identity());
}

MappedVolume describe_mapping(const AccessControl& access, CredentialId id, const Volume& volume) {
  const bool is_refused = !access.check_stock_request(id, volume.id(), /*is_write=*/false);
  const bool is_read_only =
      !access.check_mapping(id, volume.id(), /*is_write=*/true) ||
      (!is_refused && !access.check_stock_request(id, volume.id(), /*is_write=*/true));
  return add_target_identity({.name = volume.name(),
                              .uuid = Uuid::from_bytes(volume.uuid()).value_or(Uuid()),
                              .size_bytes = volume.size_bytes(),
                              .has_nguid = access.has_nguid(volume.id()),
                              .is_read_only = is_read_only,
                              .is_refused = is_refused,
                              .lun = access.find_lun(id, volume.id())},
                             access.get_target_identity(volume.id()));
}

MappedVolumes collect_mapped_volumes(const AccessControl& access, const proto::HostRecord& record) {
  MappedVolumes volumes;
  if (!can_be_stock_host(record)) return volumes;
  const CredentialId id = record.credential_id();
  for (const Volume& volume : access.select_mapped_volumes(id, "")) {
    volumes.emplace_hint(volumes.end(), volume.id(), describe_mapping(access, id, volume));
  }
  for (const auto& [volume_id, standby] : access.get_standby_mappings(record.name())) {
    volumes.emplace(volume_id, describe_standby_mapping(access, standby));
  }
  return volumes;
}

SharedMappedVolumes update_mapped_volumes(const PoolState& state, const proto::HostRecord& record,
                                          const AccessView* previous) {
  const AccessControl& access = state.get_access();
  const ViewVersions& versions = access.get_view_versions();
  std::optional<VolumeId> changed_id;
  const HostView* former = previous == nullptr ? nullptr : previous->find_host(record.name());
  if (former != nullptr) {
    if (!versions.have_volumes_changed(record.name(), previous->version)) return former->volumes;
    changed_id = versions.find_only_changed_volume(record.name(), previous->version);
  }
  if (!changed_id) {
    record_probe("view.host_volumes_rebuilt");
    return std::make_shared<const MappedVolumes>(collect_mapped_volumes(access, record));
  }
  record_probe("view.one_volume_updated");
  auto volumes = std::make_shared<MappedVolumes>(*former->volumes);
  if (can_be_stock_host(record) && access.has_mapping(*changed_id, record.name())) {
    (*volumes)[*changed_id] = describe_mapping(access, record.credential_id(),
                                               *state.get_catalog().find_by_id(*changed_id));
  } else {
    volumes->erase(*changed_id);
  }
  return volumes;
}

const std::string& get_view_name(const HostView& host) { return host.record.name(); }

std::vector<HostView> build_bucket(const PoolState& state, uint32_t index,
                                   const AccessView* previous) {
  std::vector<HostView> hosts;
  for (const proto::HostRecord& record : state.get_access().get_hosts().get_bucket(index)) {
    if (is_host_deleted(record)) continue;
    hosts.push_back({record, update_mapped_volumes(state, record, previous)});
  }
  std::ranges::sort(hosts, {}, get_view_name);
  return hosts;
}

AccessView build_access_view(const PoolState& state, const AccessView* previous) {
  const ViewVersions& versions = state.get_access().get_view_versions();
  AccessView view{.id_offset = state.get_catalog().get_id_offset(),
                  .version = versions.get_version()};
  for (uint32_t index = 0; index < kHostBucketCount; ++index) {
    view.buckets.at(index) =
        previous != nullptr && !versions.has_bucket_changed(index, previous->version)
            ? previous->buckets.at(index)
            : std::make_shared<const std::vector<HostView>>(build_bucket(state, index, previous));
  }
  return view;
}

}  // namespace

const HostView* AccessView::find_host(const std::string& name) const {
  const std::vector<HostView>& hosts = *buckets.at(get_host_bucket(name));
  const auto host = std::ranges::lower_bound(hosts, name, {}, get_view_name);
  return host != hosts.end() && host->record.name() == name ? &*host : nullptr;
}

const HostView* AccessView::find_host_by_credential(uint64_t credential_id) const {
  for (const auto& bucket : buckets) {
    for (const HostView& host : *bucket) {
      if (host.record.credential_id() == credential_id) return &host;
    }
  }
  return nullptr;
}

std::shared_ptr<const AccessView> update_access_view(const PoolState& state,
                                                     std::shared_ptr<const AccessView> previous) {
  const AccessControl& access = state.get_access();
  if (previous && previous->id_offset != state.get_catalog().get_id_offset()) previous.reset();
  auto view = previous && previous->version == access.get_view_versions().get_version()
                  ? previous
                  : std::make_shared<const AccessView>(build_access_view(state, previous.get()));
  if constexpr (kHasTestHooks) {  // Exposes a missing invalidation.
    for (const auto& [name, record] : access.get_hosts().get_records()) {
      const HostView* host = view->find_host(name);
      PAIRSTORE_CHECK((host == nullptr) == is_host_deleted(record));
      if (host == nullptr) continue;
      PAIRSTORE_CHECK(host->record.version() == record.version());
      PAIRSTORE_CHECK(*host->volumes == collect_mapped_volumes(access, record));
    }
  }
  return view;
}

MovedSubsystems list_moved_subsystems(const PoolState& state) {
  const AccessControl& access = state.get_access();
  MovedSubsystems subsystems;
  const auto add_subsystem = [&](const std::string& host_name,
                                 const proto::TargetIdentity& identity) {
    const std::string& nqn = access.get_hosts().find_by_name(host_name)->nqn();
    if (nqn.empty() || !identity.has_subsystem()) return;
    subsystems[nqn].insert(SubsystemName::from_message(identity.subsystem()));
  };
  for (const auto& [volume_id, identity] : access.get_target_identities()) {
    if (!identity.has_subsystem()) continue;
    const proto::VolumeAccess volume = access.describe_volume(volume_id);
    for (const auto& mapping : volume.mappings()) add_subsystem(mapping.host_name(), identity);
  }
  for (const auto& [host_name, mappings] : access.get_standby_mappings()) {
    for (const auto& [volume_id, standby] : mappings) {
      add_subsystem(host_name, standby.target_identity());
    }
  }
  return subsystems;
}

}  // namespace pairstore
