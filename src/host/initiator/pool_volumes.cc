#include "host/initiator/pool_volumes.h"

#include "frontend/nvme/identifiers.h"
#include "frontend/scsi/inquiry.h"
#include "protocol/host_rules.h"

namespace pairstore {

std::set<std::string> PoolVolumes::list_destination_pools() const {
  std::set<std::string> names;
  for (const proto::VolumeInfo& volume : listing_.volumes()) {
    if (!volume.destination_pool_name().empty()) names.insert(volume.destination_pool_name());
  }
  return names;
}

std::set<std::string> PoolVolumes::list_subsystems(const SubsystemName& own_subsystem) const {
  std::set<std::string> nqns;
  const auto add_subsystem = [&](const proto::TargetIdentity& identity) {
    nqns.insert(nvme::format_subsystem_nqn(identity.has_subsystem()
                                               ? SubsystemName::from_message(identity.subsystem())
                                               : own_subsystem));
  };
  for (const auto& volume : listing_.volumes()) add_subsystem(volume.target_identity());
  for (const auto& standby : listing_.standby_mappings()) add_subsystem(standby.target_identity());
  return nqns;
}

std::set<std::pair<std::optional<uint32_t>, std::string>> PoolVolumes::list_units() const {
  std::set<std::pair<std::optional<uint32_t>, std::string>> units;
  const auto add_unit = [&units](const auto& message, const std::string& uuid) {
    units.emplace(message.has_lun() ? std::optional(message.lun()) : std::nullopt,
                  scsi::format_volume_designator(get_scsi_uuid(uuid, message.target_identity())));
  };
  for (const auto& volume : listing_.volumes()) add_unit(volume, volume.identity().uuid());
  for (const auto& standby : listing_.standby_mappings()) add_unit(standby, standby.volume_uuid());
  return units;
}

}  // namespace pairstore
