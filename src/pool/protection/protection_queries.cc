#include "pool/protection/protection_queries.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "pool/protection/pool_time.h"
#include "pool/protection/volume_sets.h"
#include "pool/requests/query_page.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

using VolumeFilter = std::function<bool(const Volume&)>;

std::optional<std::string> match_selector(const proto::Query& query, std::string_view prefix) {
  if (!query.volume_name().starts_with(prefix)) return std::nullopt;
  return query.volume_name().substr(prefix.size());
}

VolumeId get_volume_id(VolumeId volume_id) { return volume_id; }
VolumeId get_volume_id(const VolumesById::value_type& entry) { return entry.first; }

// Pages are in the order of the IDs, because deleted volumes can have equal names.
template <typename Ids>
void fill_id_page(const VolumeCatalog& catalog, const proto::Query& query, const Ids& volume_ids,
                  const VolumeFilter& is_selected,
                  absl::FunctionRef<size_t(const Volume&)> add_volume, proto::QueryResult& result) {
  VolumeId first_id = 0;
  if (!absl::SimpleAtoi(query.first_name(), &first_id)) first_id = 0;
  size_t size = 0;
  for (auto entry = volume_ids.lower_bound(first_id); entry != volume_ids.end(); ++entry) {
    const Volume& volume = *catalog.find_by_id(get_volume_id(*entry));
    if (size >= kQueryPageSize) {
      result.set_next_name(fmt::format("{:010}", volume.id()));
      return;
    }
    // A volume that is not selected counts too, which bounds the time of one page.
    size += is_selected(volume) ? add_volume(volume) : 4;
  }
}

// Returns an empty string for the frequent commands of updates.
std::string describe_replication_command(const proto::ReplicationCommand& command) {
  using Command = proto::ReplicationCommand;
  const auto describe = [&command](std::string_view action, const auto& volume_names) {
    return fmt::format("{} replication {}: {}", action, command.name(),
                       fmt::join(volume_names, " "));
  };
  switch (command.operation_case()) {
    case Command::kCreate:
      return describe("create", command.create().volume_names());
    case Command::kAddVolumes:
      return describe("add to", command.add_volumes().volume_names());
    case Command::kRemoveVolumes:
      return describe("remove from", command.remove_volumes().volume_names());
    case Command::kDissolve:
      return "delete replication " + command.name();
    case Command::kPromote:
      return "promote replication " + command.name();
    case Command::kDemote:
      return "demote replication " + command.name();
    case Command::kBecomeReplica:
      return "reverse replication " + command.name();
    default:
      return "";
  }
}

}  // namespace

bool fill_protection_page(const VolumeCatalog& catalog, const proto::Query& query,
                          absl::FunctionRef<size_t(const Volume&)> add_volume,
                          proto::QueryResult& result) {
  const ProtectionIndex& index = catalog.get_protection_index();
  if (const auto key = match_selector(query, kDeletedVolumeSelector)) {
    const std::string uuid = Uuid::from_text(*key).value_or(Uuid()).to_bytes();
    const auto is_selected = [&](const Volume& volume) {
      const proto::VolumeProtection& protection = volume.protection();
      if (key->starts_with(kGroupSelector)) {
        return is_set_member(protection, "group", key->substr(kGroupSelector.size()));
      }
      if (key->starts_with(kScheduleSelector)) {
        return is_set_member(protection, "schedule", key->substr(kScheduleSelector.size()));
      }
      return key->empty() || volume.uuid() == uuid || protection.deletion().item().name() == *key ||
             derive_deletion_id(volume.uuid(), protection.deletion()).to_bytes() == uuid;
    };
    fill_id_page(catalog, query, index.get_deleted_ids(), is_selected, add_volume, result);
    return true;
  }
  const auto group_name = match_selector(query, kGroupSelector);
  const auto name = group_name ? group_name : match_selector(query, kScheduleSelector);
  if (!name) return false;
  const auto is_member = [&](const Volume& volume) {
    return !catalog.is_name_reserved(volume.name()) && !volume.protection().has_deletion() &&
           (group_name ? !volume.protection().group_name().empty()
                       : !volume.protection().schedules().empty());
  };
  if (name->empty()) {
    fill_id_page(catalog, query, catalog.get_writable_volumes(), is_member, add_volume, result);
  } else {
    fill_id_page(catalog, query,
                 get_members(group_name ? index.get_groups() : index.get_schedules(), *name),
                 is_member, add_volume, result);
  }
  return true;
}

void add_protection_info(const VolumeCatalog& catalog, const PoolClock& clock, const Volume& volume,
                         proto::VolumeInfo& info) {
  if (!volume.has_protection()) return;
  proto::VolumeProtection& protection = *info.mutable_protection() = volume.protection();
  const proto::PoolTime& now = catalog.get_pool_time();
  if (protection.has_lock_end()) {
    *protection.mutable_lock_end() = estimate_deadline(protection.lock_end(), now);
  }
  if (!protection.has_deletion()) return;
  proto::VolumeDeletion& deletion = *protection.mutable_deletion();
  deletion.set_age_milliseconds(clock.estimate_age_milliseconds(deletion));
  *deletion.mutable_expiry() = estimate_deadline(deletion.expiry(), now);
  info.set_name(deletion.item().name());
  *info.mutable_access() = deletion.item().access();
  deletion.clear_item();
}

std::string describe_protection_command(const VolumeCatalog& catalog,
                                        const proto::ProtectionCommand& command) {
  using Command = proto::ProtectionCommand;
  const auto describe_members = [](std::string_view action, const Command::GroupMembers& members) {
    return fmt::format("{} group {}: {}", action, members.name(),
                       fmt::join(members.volume_names(), " "));
  };
  switch (command.operation_case()) {
    case Command::kUndeleteVolume:
      return "undelete " + command.undelete_volume().name();
    case Command::kPurgeVolumes: {
      std::string action = "purge";
      for (const VolumeId volume_id : command.purge_volumes().volume_ids()) {
        const Volume* volume = catalog.find_by_id(volume_id);
        if (volume != nullptr) action += " " + volume->protection().deletion().item().name();
      }
      return action;
    }
    case Command::kLockSnapshots:
      return fmt::format("lock snapshot {} of {} for {} s", command.lock_snapshots().name(),
                         fmt::join(command.lock_snapshots().volume_names(), " "),
                         command.lock_snapshots().lock_seconds());
    case Command::kCreateGroup:
      return describe_members("create", command.create_group());
    case Command::kAddToGroup:
      return describe_members("add to", command.add_to_group());
    case Command::kRemoveFromGroup:
      return describe_members("remove from", command.remove_from_group());
    case Command::kDeleteGroupName:
      return "delete group " + command.delete_group_name();
    case Command::kCreateSchedule:
      return "create schedule " + command.create_schedule().schedule().name();
    case Command::kDeleteScheduleName:
      return "delete schedule " + command.delete_schedule_name();
    case Command::kReplication:
      return describe_replication_command(command.replication());
    case Command::kAnnotateVolume:
      return "change the labels or host groups of " + command.annotate_volume().name();
    case Command::kRenameVolume:
      return fmt::format("rename {} to {}", command.rename_volume().name(),
                         command.rename_volume().new_name());
    case Command::OPERATION_NOT_SET:
      break;
  }
  return "";
}

}  // namespace pairstore
