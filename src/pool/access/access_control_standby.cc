// The paths of stock hosts to the volumes that are moving into the pool or out of it.
#include "pool/access/access_control.h"
#include "protocol/host_rules.h"
#include "protocol/move_rules.h"

namespace pairstore {

const HostStandbyMappings& AccessControl::get_standby_mappings(const std::string& host_name) const {
  static const HostStandbyMappings no_mappings;
  const auto entry = standby_mappings_.find(host_name);
  return entry == standby_mappings_.end() ? no_mappings : entry->second;
}

const proto::TargetIdentity& AccessControl::get_target_identity(VolumeId volume_id) const {
  const auto entry = target_identities_.find(volume_id);
  return entry == target_identities_.end() ? proto::TargetIdentity::default_instance()
                                           : entry->second;
}

void AccessControl::set_scsi_uuid(VolumeId volume_id, std::string uuid) {
  if (uuid.empty()) return;
  target_identities_[volume_id].set_scsi_uuid(std::move(uuid));
  pages_.invalidate_volume(volume_id);
}

void AccessControl::add_standby_mappings(const proto::StandbyMapping& fields,
                                         const proto::VolumeAccess& access) {
  for (const proto::VolumeAccess::Mapping& mapping : access.mappings()) {
    const proto::HostRecord* host = hosts_.find_by_name(mapping.host_name());
    if (host == nullptr || !can_be_stock_host(*host)) continue;
    proto::StandbyMapping standby = fields;
    standby.set_host_name(host->name());
    standby.set_is_read_only(is_standby_read_only(access, mapping));
    if (mapping.has_lun()) standby.set_lun(mapping.lun());
    HostStandbyMappings& mappings = standby_mappings_[host->name()];
    const auto earlier = std::ranges::find_if(mappings, [&fields](const auto& entry) {
      return entry.second.move_id() == fields.move_id() &&
             entry.second.volume_uuid() == fields.volume_uuid();
    });
    if (earlier != mappings.end()) {
      if (earlier->second.has_lun()) standby.set_lun(earlier->second.lun());
      mappings.erase(earlier);
    }
    const bool has_lun = standby.has_lun();
    mappings[fields.volume_id()] = std::move(standby);
    view_versions_.invalidate_volumes(host->name());
    if (!has_lun) assign_luns(host->name());
  }
}

void AccessControl::remove_standby_mappings(
    absl::FunctionRef<bool(const proto::StandbyMapping&)> is_removed) {
  for (auto& [host_name, mappings] : standby_mappings_) {
    std::erase_if(mappings, [&](const auto& entry) {
      const proto::StandbyMapping& standby = entry.second;
      if (!is_removed(standby)) return false;
      view_versions_.invalidate_volumes(standby.host_name());
      if (standby.has_lun()) {
        release_lun(standby.host_name(), static_cast<uint16_t>(standby.lun()),
                    standby.is_read_only());
      }
      return true;
    });
  }
  std::erase_if(standby_mappings_, [](const auto& entry) { return entry.second.empty(); });
}

void AccessControl::remove_standby_mappings(uint64_t move_id) {
  remove_standby_mappings(
      [move_id](const proto::StandbyMapping& standby) { return standby.move_id() == move_id; });
}

void AccessControl::release_standby_mappings(uint64_t move_id) {
  for (auto& [host_name, mappings] : standby_mappings_) {
    for (auto& [volume_id, standby] : mappings) {
      if (standby.move_id() != move_id || standby.phase() != proto::StandbyMapping::DEPARTING) {
        continue;
      }
      standby.set_phase(proto::StandbyMapping::DEPARTED);
      view_versions_.invalidate_volumes(host_name);
    }
  }
}

void AccessControl::update_standby_mappings(uint64_t move_id,
                                            const proto::StandbyAttributes& attributes) {
  for (const proto::StandbyAttributes::Entry& update : attributes.entries()) {
    const auto host = standby_mappings_.find(update.host_name());
    if (host == standby_mappings_.end()) continue;
    const auto entry = host->second.find(update.volume_id());
    if (entry == host->second.end() || entry->second.move_id() != move_id ||
        entry->second.size_bytes() != update.former_size_bytes()) {
      continue;
    }
    entry->second.set_size_bytes(update.size_bytes());
    entry->second.set_is_read_only(update.is_read_only());
    view_versions_.invalidate_volumes(update.host_name());
  }
}

void AccessControl::adopt_standby_mappings(VolumeId volume_id, proto::VolumeAccess& access) {
  const std::string scsi_uuid = access.target_identity().scsi_uuid();
  access.clear_target_identity();
  if (!scsi_uuid.empty()) access.mutable_target_identity()->set_scsi_uuid(scsi_uuid);
  for (proto::VolumeAccess::Mapping& mapping : *access.mutable_mappings()) {
    mapping.clear_lun();
    const auto host = standby_mappings_.find(mapping.host_name());
    if (host == standby_mappings_.end()) continue;
    const auto entry = host->second.extract(volume_id);
    if (entry.empty()) continue;
    if (host->second.empty()) standby_mappings_.erase(host);
    if (entry.mapped().has_lun()) mapping.set_lun(entry.mapped().lun());
    *access.mutable_target_identity() = entry.mapped().target_identity();
  }
}

}  // namespace pairstore
