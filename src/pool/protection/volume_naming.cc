#include "pool/protection/volume_naming.h"

#include "protocol/label_rules.h"
#include "protocol/move_rules.h"

namespace pairstore {
namespace {

Result<const Volume*> find_named_volume(const VolumeCatalog& catalog, const std::string& name) {
  if (const Status status = validate_volume_name(name); !status) return forward_error(status);
  const Volume* volume = catalog.find_by_name(name);
  if (volume == nullptr) return make_missing_volume_error(name);
  return volume;
}

Status check_name_is_free(const VolumeCatalog& catalog, const std::string& name) {
  if (Status status = validate_volume_name(name); !status) return status;
  if (catalog.get_digest(name).count == 0 && !catalog.is_name_reserved(name)) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "a volume or its snapshots have the name '{}'; choose another", name);
}

// A move, a replication and a client that reconnects all find the volume by its name.
Status check_name_is_idle(const AccessControl& access, const ExportTable& exports,
                          const Volume& volume) {
  const std::string& name = volume.name();
  for (const proto::MoveExport& move : exports.get_exports()) {
    if (has_ended(move) || std::ranges::count(move.volume_names(), name) == 0) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is moving; see 'pairstore move list'", name);
  }
  if (volume.protection().has_replication()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is replicated under this name; end its replication first", name);
  }
  if (access.describe_volume(volume.id()).writers().empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{0}' has a writer, which 'pairstore volume show {0}' names; detach it "
                    "first",
                    name);
}

}  // namespace

Status annotate_volume(VolumeCatalog& catalog,
                       const proto::ProtectionCommand::AnnotateVolume& command) {
  const Result<const Volume*> volume = find_named_volume(catalog, command.name());
  if (!volume) return forward_error(volume);
  const proto::VolumeProtection& current = (*volume)->protection();
  const Result<LabelList> labels = merge_labels(current.labels(), command.labels());
  if (!labels) return forward_error(labels);
  std::map<std::string, proto::HostGroupMapping> groups;
  for (const auto& mapping : current.host_groups()) groups[mapping.group_name()] = mapping;
  groups.erase(command.remove_host_group_name());
  if (command.has_put_host_group()) {
    const std::string& group_name = command.put_host_group().group_name();
    if (Status status = validate_volume_name(group_name, "host group"); !status) return status;
    groups[group_name] = command.put_host_group();
  }
  if (groups.size() > kMaxHostGroupsPerVolume) {
    return make_error(ErrorCode::kLimitExceeded, "volume '{}' has its limit of {} host groups",
                      command.name(), kMaxHostGroupsPerVolume);
  }
  catalog.update_protection((*volume)->id(), [&](proto::VolumeProtection& protection) {
    *protection.mutable_labels() = *labels;
    protection.clear_host_groups();
    for (const auto& [name, mapping] : groups) *protection.add_host_groups() = mapping;
  });
  return {};
}

Status rename_volume(VolumeCatalog& catalog, AccessControl& access, const ExportTable& exports,
                     const proto::ProtectionCommand::RenameVolume& command) {
  const std::string& name = command.name();
  const Result<const Volume*> volume = find_named_volume(catalog, name);
  if (!volume) return forward_error(volume);
  if (get_identity(**volume).uuid() != command.uuid()) return make_missing_volume_error(name);
  Status status = check_name_is_free(catalog, command.new_name());
  if (status) status = check_name_is_idle(access, exports, **volume);
  if (!status) return status;
  if (catalog.get_digest(name).count > kMaxRenamedSnapshotCount + 1) {
    return make_error(ErrorCode::kLimitExceeded,
                      "volume '{}' has over {} snapshots, which is the limit of a rename", name,
                      kMaxRenamedSnapshotCount);
  }
  std::vector<Volume> entries;
  for (const Volume& entry : catalog.select_volumes(name + kSnapshotSeparator)) {
    // Those of an earlier volume of this name keep it.
    if (&entry != *volume && !is_snapshot_of(entry, **volume)) continue;
    // Another volume could then pass its own snapshot for the locked one.
    if (entry.protection().has_lock_end() && !command.renames_locked_snapshots()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "no token suffices for this request, because it would hide the locked "
                        "snapshot '{}'; run it on a node, with the cluster secret",
                        entry.name());
    }
    entries.push_back(entry);
  }
  for (Volume& entry : entries) {
    catalog.remove_volume(entry.id());
    entry.set_name(command.new_name() + entry.name().substr(name.size()));
    catalog.restore_volume(entry);
    access.invalidate_views(entry.id());
  }
  return {};
}

}  // namespace pairstore
