#include "manager/routes/volume_description.h"

#include "config/topology.h"
#include "manager/routes/labels.h"
#include "manager/routes/protection_queries.h"
#include "protocol/persistent_reservation_rules.h"
#include "protocol/replication_rules.h"
#include "protocol/volume_identity.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

Json describe_persistent_reservation(const proto::PersistentReservation& reservation) {
  Json registrations = Json::array();
  for (const auto& registration : reservation.registrations()) {
    const proto::Registrant& registrant = registration.registrant();
    registrations.push_back(
        {{"host", registrant.host_name()},
         {"key", fmt::format("{:#x}", registration.key())},
         {"initiator", registrant.initiator_id() == kNvmeInitiatorId
                           ? "nvme"
                           : fmt::format("{} on port {}", registrant.initiator_port_name(),
                                         registrant.target_port_id())},
         {"holder", registration.is_holder()}});
  }
  return {{"type", format_reservation_type(reservation.type())},
          {"generation", reservation.generation()},
          {"registrations", registrations}};
}

void add_protection(const proto::VolumeProtection& protection, Json& description) {
  if (!protection.group_name().empty()) description["group"] = protection.group_name();
  for (const auto& schedule : protection.schedules()) {
    description["schedules"].push_back(schedule.name());
  }
  if (protection.has_replication()) {
    description["replication"] = {
        {"name", protection.replication().name()},
        {"role", format_replication_role(protection.replication().role())}};
  }
  if (protection.has_clone_source()) {
    const proto::CloneSource& source = protection.clone_source();
    description["origin"] = {{"name", source.name()},
                             {"uuid", Uuid::from_bytes(source.uuid()).value_or(Uuid()).to_text()},
                             {"time", format_unix_seconds(source.unix_seconds())}};
  }
  add_label_description(protection.labels(), description);
  for (const proto::HostGroupMapping& mapping : protection.host_groups()) {
    description["host_groups"].push_back(
        {{"name", mapping.group_name()},
         {"read_only", mapping.is_read_only()},
         {"allow_duplicate_writes", mapping.allows_duplicate_writes()}});
  }
  if (!protection.has_deletion()) return;
  description["deleted"] =
      format_unix_seconds(protection.deletion().unix_milliseconds() / std::milli::den);
  description["retained_until"] = format_deadline(protection.deletion().expiry());
}

}  // namespace

Json describe_volume(const LocatedVolume& volume) {
  const proto::VolumeLimits& limits = volume.info.limits();
  const proto::VolumeAccess& access = volume.info.access();
  Json hosts = Json::array();
  for (const proto::VolumeAccess::Mapping& mapping : access.mappings()) {
    hosts.push_back({{"name", mapping.host_name()}, {"read_only", mapping.is_read_only()}});
    if (mapping.allows_duplicate_writes()) hosts.back()["allow_duplicate_writes"] = true;
    if (mapping.has_lun()) hosts.back()["lun"] = mapping.lun();
    if (mapping.needs_remap()) hosts.back()["needs_remap"] = true;
  }
  Json writers = Json::array();
  for (const proto::VolumeAccess::Writer& writer : access.writers()) {
    const std::string name = format_holder_name(get_stored_identity(writer, writer.name()));
    if (writers.empty() || writers.back() != name) writers.push_back(name);
  }
  Json fences = Json::array();
  for (const proto::VolumeAccess::Fence& fence : access.fences()) {
    if (!fence.is_lifted()) fences.push_back(fence.host_name());
  }
  Json description{
      {"name", volume.info.name()},
      {"uuid", format_volume_uuid(volume.info.identity())},
      {"size_bytes", volume.info.size_bytes()},
      {"used_bytes", volume.info.used_bytes() - volume.info.saved_bytes()},
      {"logical_bytes", volume.info.used_bytes()},
      {"compression", volume.info.is_compressed() ? "auto" : "off"},
      {"reserved", limits.is_reserved()},
      {"pool", volume.pool.get_pool().name},
      {"home_owner", get_home_owner(volume.pool)},
      {"hosts", hosts},
      {"shared", access.is_shared()},
      {"writer", access.writer_host_name()},
      {"writers", writers},
      {"fences", fences},
      {"persistent_reservation", describe_persistent_reservation(access.persistent_reservation())},
      {"limits",
       {{"iops", limits.requests_per_second()},
        {"bytes_per_second", limits.bytes_per_second()},
        {"weight", get_volume_weight(limits)}}}};
  add_protection(volume.info.protection(), description);
  if (volume.info.protection().has_deletion()) {
    description["deletion_id"] = get_deletion_id(volume.info).to_text();
  }
  return description;
}

Result<ApiResponse> respond_with_volume(Manager& manager, const std::string& name,
                                        Duration timeout) {
  const Result<LocatedVolume> volume = fetch_volume(manager, name, timeout);
  if (!volume) return forward_error(volume);
  return make_json_response(describe_volume(*volume));
}

}  // namespace pairstore
