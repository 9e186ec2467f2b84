#include "pool/protection/volume_sets.h"

#include <set>

#include "protocol/replication_rules.h"

namespace pairstore {
namespace {

using proto::SnapshotSchedule;
using proto::VolumeProtection;

void remove_schedules(VolumeProtection& protection,
                      absl::FunctionRef<bool(const SnapshotSchedule&)> is_selected) {
  auto& schedules = *protection.mutable_schedules();
  schedules.erase(std::remove_if(schedules.begin(), schedules.end(), is_selected), schedules.end());
}

void leave_group(VolumeProtection& protection) {
  protection.clear_group_name();
  remove_schedules(protection, [](const auto& schedule) { return !schedule.group_name().empty(); });
}

std::unexpected<Error> make_existing_set_error(std::string_view kind, const std::string& name) {
  return make_error(ErrorCode::kAlreadyExists, "{} '{}' already exists; choose another name", kind,
                    name);
}

const std::string& get_member_name(const VolumeCatalog& catalog, VolumeId volume_id) {
  const Volume& volume = *catalog.find_by_id(volume_id);
  return volume.protection().has_deletion() ? volume.protection().deletion().item().name()
                                            : volume.name();
}

// added_name is of one more member, unless it is empty.
Status check_set_size(const VolumeCatalog& catalog, const VolumeIdSet& volume_ids,
                      const std::string& added_name = "") {
  size_t name_bytes = added_name.empty() ? 0 : added_name.size() + 2;
  for (const VolumeId volume_id : volume_ids) {
    name_bytes += catalog.find_by_id(volume_id)->name().size() + 2;
  }
  if (name_bytes <= kMaxGroupNameBytes) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "the names of {} volumes take {} bytes, and the limit is {}; use fewer volumes",
                    volume_ids.size() + (added_name.empty() ? 0 : 1), name_bytes,
                    kMaxGroupNameBytes);
}

Status check_schedule_count(const VolumeCatalog& catalog, const VolumeIdSet& volume_ids,
                            size_t added_count) {
  for (const VolumeId volume_id : volume_ids) {
    const proto::VolumeProtection& protection = catalog.find_by_id(volume_id)->protection();
    if (protection.schedules_size() + added_count <= kMaxSchedulesPerVolume) continue;
    return make_error(ErrorCode::kLimitExceeded,
                      "{}volume '{}' would exceed its limit of {} schedules; delete one",
                      protection.has_deletion() ? "the deleted " : "",
                      get_member_name(catalog, volume_id), kMaxSchedulesPerVolume);
  }
  return {};
}

const VolumeIdSet& view_members(const ProtectionIndex::MembersByName& sets,
                                const std::string& name) {
  static const VolumeIdSet no_members;
  const auto entry = sets.find(name);
  return entry == sets.end() ? no_members : entry->second;
}

// Calls check for the group and each schedule of a volume, with its members in the catalog that are
// in service, and those that are deleted.
Status check_each_set(const VolumeCatalog& catalog, const VolumeProtection& protection,
                      absl::FunctionRef<Status(std::string_view kind, const std::string& name,
                                               const VolumeIdSet&, const VolumeIdSet&)>
                          check) {
  const ProtectionIndex& index = catalog.get_protection_index();
  Status status;
  if (const std::string& name = protection.group_name(); !name.empty()) {
    status = check("group", name, view_members(index.get_groups(), name),
                   view_members(index.get_deleted_groups(), name));
  }
  for (const SnapshotSchedule& schedule : protection.schedules()) {
    if (!status) break;
    status =
        check("schedule", schedule.name(), view_members(index.get_schedules(), schedule.name()),
              view_members(index.get_deleted_schedules(), schedule.name()));
  }
  return status;
}

}  // namespace

Status check_member_name(const VolumeCatalog& catalog, const Volume& volume,
                         const std::string& name) {
  if (name.size() <= volume.name().size()) return {};
  const auto check_size = [&](std::string_view kind, const std::string& set_name,
                              VolumeIdSet volume_ids, const VolumeIdSet&) -> Status {
    volume_ids.erase(volume.id());
    const Status status = check_set_size(catalog, volume_ids, name);
    if (status) return {};
    return make_error(status.error().code, "{} '{}' has no room for the name '{}': {}", kind,
                      set_name, name, status.error().message);
  };
  return check_each_set(catalog, volume.protection(), check_size);
}

Status check_arriving_sets(const VolumeCatalog& catalog, const std::string& volume_name,
                           const VolumeProtection& protection) {
  const auto check_name = [&](std::string_view kind, const std::string& name,
                              VolumeIdSet volume_ids, const VolumeIdSet& deleted_ids) -> Status {
    volume_ids.insert(deleted_ids.begin(), deleted_ids.end());
    if (volume_ids.empty()) return {};
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{0}' is in {1} '{2}', and the destination has another {1} of that "
                      "name, with volume '{3}'; delete one of them",
                      volume_name, kind, name, get_member_name(catalog, *volume_ids.begin()));
  };
  return check_each_set(catalog, protection, check_name);
}

Status check_departing_sets(const VolumeCatalog& catalog,
                            const google::protobuf::RepeatedPtrField<std::string>& volume_names) {
  const ProtectionIndex& index = catalog.get_protection_index();
  if (index.get_deleted_groups().empty() && index.get_deleted_schedules().empty()) return {};
  const absl::flat_hash_set<std::string> moving_names(volume_names.begin(), volume_names.end());
  const auto check_members = [&](std::string_view kind, const std::string& name, const VolumeIdSet&,
                                 const VolumeIdSet& deleted_ids) -> Status {
    for (const VolumeId volume_id : deleted_ids) {
      if (moving_names.contains(catalog.find_by_id(volume_id)->name())) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the move would separate the deleted volume '{}' from its {} '{}'; repeat "
                        "the move, which then includes it",
                        get_member_name(catalog, volume_id), kind, name);
    }
    return {};
  };
  for (const std::string& name : volume_names) {
    const Volume* volume = catalog.find_by_name(name);
    if (volume == nullptr) continue;
    Status status = check_each_set(catalog, volume->protection(), check_members);
    if (!status) return status;
  }
  return {};
}

Status check_deleted_members(const VolumeCatalog& catalog,
                             const proto::ProtectionCommand& command) {
  const ProtectionIndex& index = catalog.get_protection_index();
  const SnapshotSchedule& schedule = command.create_schedule().schedule();
  VolumeProtection new_sets;
  new_sets.set_group_name(command.create_group().name());
  if (command.has_create_schedule()) *new_sets.add_schedules() = schedule;
  const auto check_name = [&](std::string_view kind, const std::string& name,
                              const VolumeIdSet& volume_ids,
                              const VolumeIdSet& deleted_ids) -> Status {
    if (!volume_ids.empty() || deleted_ids.empty()) return {};
    return make_retained_set_error(kind, name, get_member_name(catalog, *deleted_ids.begin()));
  };
  if (Status status = check_each_set(catalog, new_sets, check_name); !status) return status;
  return check_schedule_count(catalog,
                              get_members(index.get_deleted_groups(), schedule.group_name()), 1);
}

VolumeIdSet get_members(const ProtectionIndex::MembersByName& sets, const std::string& name) {
  return view_members(sets, name);
}

Status VolumeSets::apply_command(const proto::ProtectionCommand& command) {
  using Command = proto::ProtectionCommand;
  const auto& groups = index_.get_groups();
  switch (command.operation_case()) {
    case Command::kCreateGroup:
      if (!groups.contains(command.create_group().name())) {
        return add_to_group(command.create_group());
      }
      return make_existing_set_error("group", command.create_group().name());
    case Command::kAddToGroup:
      if (groups.contains(command.add_to_group().name())) {
        return add_to_group(command.add_to_group());
      }
      return make_missing_set_error("group", command.add_to_group().name());
    case Command::kRemoveFromGroup:
      return remove_from_group(command.remove_from_group());
    case Command::kDeleteGroupName: {
      const std::string& name = command.delete_group_name();
      const VolumeIdSet member_ids = list_all_members(groups, index_.get_deleted_groups(), name);
      if (member_ids.empty()) return make_missing_set_error("group", name);
      const Volume& member = *catalog_.find_by_id(*member_ids.begin());
      for (const SnapshotSchedule& schedule : member.protection().schedules()) {
        if (schedule.group_name().empty()) continue;
        return make_error(ErrorCode::kFailedPrecondition,
                          "group '{0}' has the schedule '{1}'; run 'pairstore schedule delete {1}' "
                          "first",
                          name, schedule.name());
      }
      dissolve_group(name);
      return {};
    }
    case Command::kCreateSchedule:
      return create_schedule(command.create_schedule());
    case Command::kDeleteScheduleName:
      if (list_all_members(index_.get_schedules(), index_.get_deleted_schedules(),
                           command.delete_schedule_name())
              .empty()) {
        return make_missing_set_error("schedule", command.delete_schedule_name());
      }
      dissolve_schedule(command.delete_schedule_name());
      return {};
    default:
      return make_error(ErrorCode::kInvalidArgument, "this release does not know the command");
  }
}

void VolumeSets::record_run(const proto::ScheduledRun& run) {
  for (const VolumeId volume_id : get_members(index_.get_schedules(), run.schedule_name())) {
    catalog_.update_protection(volume_id, [&run](VolumeProtection& protection) {
      for (SnapshotSchedule& schedule : *protection.mutable_schedules()) {
        if (schedule.name() != run.schedule_name()) continue;
        schedule.set_last_period_start(run.period_start());
      }
    });
  }
}

Status VolumeSets::check_move(
    const google::protobuf::RepeatedPtrField<std::string>& volume_names) const {
  const absl::flat_hash_set<std::string> moving_names(volume_names.begin(), volume_names.end());
  absl::flat_hash_set<const VolumeIdSet*> checked_sets;
  const auto check_set = [&](std::string_view kind, const std::string& name,
                             const ProtectionIndex::MembersByName& sets) -> Status {
    const auto members = sets.find(name);  // The set of a deleted volume may have no other.
    if (members == sets.end() || !checked_sets.insert(&members->second).second) return {};
    for (const VolumeId member_id : members->second) {
      const std::string& member_name = catalog_.find_by_id(member_id)->name();
      if (moving_names.contains(member_name)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the move would separate volume '{}' from its {} '{}'; move all of its "
                        "volumes with --with-group",
                        member_name, kind, name);
    }
    return {};
  };
  Status status;
  for (const std::string& volume_name : volume_names) {
    const Volume* volume = catalog_.find_by_name(volume_name);
    if (volume == nullptr) continue;
    if (const std::string& name = volume->protection().group_name(); status && !name.empty()) {
      status = check_set("group", name, index_.get_groups());
    }
    if (status && volume->protection().has_replication()) {
      const std::string& name = volume->protection().replication().name();
      status = check_set("replication", name, index_.get_replications());
    }
    for (const SnapshotSchedule& schedule : volume->protection().schedules()) {
      if (!status) break;
      status = check_set("schedule", schedule.name(), index_.get_schedules());
    }
  }
  return status;
}

void VolumeSets::record_departure(std::span<const Volume* const> volumes) {
  std::set<std::string> group_names;
  std::set<std::string> schedule_names;
  for (const Volume* volume : volumes) {
    if (const std::string& name = volume->protection().group_name(); !name.empty()) {
      group_names.insert(name);
    }
    for (const auto& schedule : volume->protection().schedules()) {
      schedule_names.insert(schedule.name());
    }
  }
  if (group_names.empty() && schedule_names.empty()) return;
  const auto is_departing = [&schedule_names](const SnapshotSchedule& schedule) {
    return schedule_names.contains(schedule.name());
  };
  for (const VolumeId volume_id : VolumeIdSet(index_.get_deleted_ids())) {
    const VolumeProtection& stored = catalog_.find_by_id(volume_id)->protection();
    const bool leaves_group = group_names.contains(stored.group_name());
    if (!leaves_group && std::ranges::none_of(stored.schedules(), is_departing)) continue;
    catalog_.update_protection(volume_id, [&](VolumeProtection& protection) {
      if (leaves_group) leave_group(protection);
      remove_schedules(protection, is_departing);
    });
  }
}

Status VolumeSets::add_to_group(const Members& members) {
  const std::string& name = members.name();
  const Status valid = validate_volume_name(name, "group");
  Result<VolumeIdSet> new_ids = valid ? find_volumes(members.volume_names()) : forward_error(valid);
  if (!new_ids) return forward_error(new_ids);
  VolumeIdSet all_ids = get_members(index_.get_groups(), name);
  std::vector<SnapshotSchedule> schedules;
  if (!all_ids.empty()) {
    std::ranges::copy_if(catalog_.find_by_id(*all_ids.begin())->protection().schedules(),
                         std::back_inserter(schedules),
                         [](const auto& schedule) { return !schedule.group_name().empty(); });
  }
  const bool is_new = all_ids.empty();
  absl::erase_if(*new_ids, [&all_ids](VolumeId volume_id) { return all_ids.contains(volume_id); });
  for (const VolumeId volume_id : *new_ids) {
    const Volume& volume = *catalog_.find_by_id(volume_id);
    all_ids.insert(volume_id);
    if (volume.protection().group_name().empty()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{0}' is in group '{1}'; run 'pairstore group remove {1} --volume "
                      "{0}' first",
                      volume.name(), volume.protection().group_name());
  }
  if (Status status = check_set_size(catalog_, all_ids); !status) return status;
  if (Status status = check_schedule_count(catalog_, *new_ids, schedules.size()); !status)
    return status;
  const auto replication = find_group_replication(name, *new_ids);
  if (!replication) return forward_error(replication);
  if (is_new) dissolve_group(name);  // Deleted volumes can have an earlier group of this name.
  for (const VolumeId volume_id : *new_ids) {
    catalog_.update_protection(volume_id, [&](VolumeProtection& protection) {
      protection.set_group_name(name);
      if (*replication) *protection.mutable_replication() = **replication;
      protection.mutable_schedules()->Add(schedules.begin(), schedules.end());
    });
  }
  return {};
}

Result<std::optional<proto::ReplicationMembership>> VolumeSets::find_group_replication(
    const std::string& group_name, const VolumeIdSet& new_ids) const {
  const VolumeIdSet member_ids = get_members(index_.get_groups(), group_name);
  if (member_ids.empty()) return std::nullopt;
  const auto& replication = catalog_.find_by_id(*member_ids.begin())->protection().replication();
  VolumeIdSet replicated_ids = get_members(index_.get_replications(), replication.name());
  if (replication.role() != proto::ReplicationMembership::SOURCE ||
      !std::ranges::includes(replicated_ids, member_ids)) {
    return std::nullopt;
  }
  for (const VolumeId volume_id : new_ids) {
    const Volume& volume = *catalog_.find_by_id(volume_id);
    if (!replicated_ids.insert(volume_id).second) continue;
    if (volume.protection().has_replication() ||
        replicated_ids.size() > kMaxReplicatedVolumeCount) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "volume '{}' cannot join replication '{}' of group '{}': a volume is in one "
          "replication, which has at most {}",
          get_member_name(catalog_, volume_id), replication.name(), group_name,
          kMaxReplicatedVolumeCount);
    }
  }
  return replication;
}

Status VolumeSets::remove_from_group(const Members& members) {
  const VolumeIdSet member_ids = get_members(index_.get_groups(), members.name());
  if (member_ids.empty()) return make_missing_set_error("group", members.name());
  const Result<VolumeIdSet> volume_ids = find_volumes(members.volume_names());
  if (!volume_ids) return forward_error(volume_ids);
  for (const VolumeId volume_id : *volume_ids) {
    if (member_ids.contains(volume_id)) continue;
    return make_error(ErrorCode::kFailedPrecondition, "volume '{}' is not in group '{}'",
                      catalog_.find_by_id(volume_id)->name(), members.name());
  }
  if (volume_ids->size() == member_ids.size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "group '{0}' would have no volume; run 'pairstore group delete {0}' instead",
                      members.name());
  }
  for (const VolumeId volume_id : *volume_ids) catalog_.update_protection(volume_id, leave_group);
  return {};
}

Status VolumeSets::create_schedule(const proto::ProtectionCommand::CreateSchedule& command) {
  SnapshotSchedule schedule = command.schedule();
  schedule.clear_last_period_start();
  if (Status status = validate_schedule(schedule); !status) return status;
  if (index_.get_schedules().contains(schedule.name())) {
    return make_existing_set_error("schedule", schedule.name());
  }
  const Result<VolumeIdSet> volume_ids =
      schedule.group_name().empty() ? find_volumes(command.volume_names())
                                    : get_members(index_.get_groups(), schedule.group_name());
  if (!volume_ids) return forward_error(volume_ids);
  if (volume_ids->empty()) return make_missing_set_error("group", schedule.group_name());
  if (Status status = check_set_size(catalog_, *volume_ids); !status) return status;
  if (Status status = check_schedule_count(catalog_, *volume_ids, 1); !status) return status;
  dissolve_schedule(schedule.name());  // Deleted volumes can have an earlier one of this name.
  const auto add_schedule = [&schedule](VolumeProtection& protection) {
    *protection.add_schedules() = schedule;
  };
  for (const VolumeId volume_id : *volume_ids) catalog_.update_protection(volume_id, add_schedule);
  if (schedule.group_name().empty()) return {};
  // A deleted member must have the group's schedules when it returns.
  for (const VolumeId volume_id : VolumeIdSet(index_.get_deleted_ids())) {
    if (catalog_.find_by_id(volume_id)->protection().group_name() != schedule.group_name())
      continue;
    catalog_.update_protection(volume_id, add_schedule);
  }
  return {};
}

VolumeIdSet VolumeSets::list_all_members(const ProtectionIndex::MembersByName& sets,
                                         const ProtectionIndex::MembersByName& deleted_sets,
                                         const std::string& name) const {
  VolumeIdSet volume_ids = get_members(sets, name);
  if (catalog_.is_strict()) volume_ids.merge(get_members(deleted_sets, name));
  return volume_ids;
}

void VolumeSets::dissolve_group(const std::string& name) {
  for (const VolumeIdSet& ids :
       {get_members(index_.get_groups(), name), index_.get_deleted_ids()}) {
    for (const VolumeId volume_id : ids) {
      if (catalog_.find_by_id(volume_id)->protection().group_name() != name) continue;
      catalog_.update_protection(volume_id, leave_group);
    }
  }
}

void VolumeSets::dissolve_schedule(const std::string& name) {
  for (const VolumeIdSet& ids :
       {get_members(index_.get_schedules(), name), index_.get_deleted_ids()}) {
    for (const VolumeId volume_id : ids) {
      if (find_schedule(catalog_.find_by_id(volume_id)->protection(), name) == nullptr) continue;
      catalog_.update_protection(volume_id, [&name](VolumeProtection& protection) {
        remove_schedules(protection, [&name](const auto& other) { return other.name() == name; });
      });
    }
  }
}

Result<VolumeIdSet> VolumeSets::find_volumes(
    const google::protobuf::RepeatedPtrField<std::string>& names) const {
  VolumeIdSet volume_ids;
  for (const std::string& name : names) {
    if (const Status status = validate_volume_name(name); !status) return forward_error(status);
    const Volume* volume = catalog_.find_by_name(name);
    if (volume == nullptr) return make_missing_volume_error(name);
    volume_ids.insert(volume->id());
  }
  if (volume_ids.empty()) return make_error(ErrorCode::kInvalidArgument, "volume_names is empty");
  return volume_ids;
}

}  // namespace pairstore
