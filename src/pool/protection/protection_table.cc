#include "pool/protection/protection_table.h"

#include "pool/moves/item_registrations.h"
#include "pool/protection/pool_time.h"
#include "protocol/protection_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

// A native client addresses the volume's former ID, so it can never write again. An NVMe or iSCSI
// host finds the volume by its UUID and may resend writes, so it must keep its claim.
void remove_native_writers(proto::VolumeAccess& access) {
  const auto is_native = [](const proto::VolumeAccess::Writer& writer) {
    return !get_stored_identity(writer, writer.name()).is_stock();
  };
  auto& writers = *access.mutable_writers();
  writers.erase(std::remove_if(writers.begin(), writers.end(), is_native), writers.end());
  if (writers.empty()) access.clear_writer_host_name();
  access.set_has_same_controllers(true);
}

}  // namespace

Status ProtectionTable::check_unlocked(const std::string& name) const {
  const Volume* snapshot = catalog_.find_by_name(name);
  if (snapshot == nullptr || !snapshot->protection().has_lock_end()) return {};
  return make_locked_snapshot_error(
      name, estimate_deadline(snapshot->protection().lock_end(), catalog_.get_pool_time()));
}

ProtectionTable::Operations ProtectionTable::retain_volume(const Volume& volume,
                                                           uint64_t retention_milliseconds) {
  proto::VolumeDeletion deletion;
  deletion.set_unix_milliseconds(catalog_.get_pool_time().unix_milliseconds());
  *deletion.mutable_expiry() = add_milliseconds(catalog_.get_pool_time(), retention_milliseconds);
  deletion.set_data_generation(catalog_.get_data_generation());
  proto::MoveItem& item = *deletion.mutable_item();
  item.set_name(volume.name());
  *item.mutable_access() = access_.describe_exported_volume(volume.id());
  remove_native_writers(*item.mutable_access());
  record_registrations(access_.get_hosts(), item);
  return catalog_.retain_volume(volume.id(), std::move(deletion));
}

ProtectionTable::Operations ProtectionTable::apply_command(
    const proto::ProtectionCommand& command) {
  if (command.has_purge_volumes()) return purge_volumes(command.purge_volumes().volume_ids());
  Status status;
  if (command.has_undelete_volume()) {
    status = undelete_volume(command.undelete_volume());
  } else if (command.has_lock_snapshots()) {
    status = lock_snapshots(command.lock_snapshots());
  } else {
    status = sets_.apply_command(command);
  }
  return status ? Operations() : forward_error(status);
}

void ProtectionTable::end_locks(const proto::LockExpiry& expiry) {
  for (const VolumeId snapshot_id : expiry.snapshot_ids()) {
    const Volume* snapshot = catalog_.find_by_id(snapshot_id);
    if (snapshot == nullptr ||
        !has_deadline_passed(snapshot->protection().lock_end(), catalog_.get_pool_time())) {
      continue;
    }
    catalog_.update_protection(snapshot_id, &proto::VolumeProtection::clear_lock_end);
  }
}

Status ProtectionTable::undelete_volume(const proto::ProtectionCommand::UndeleteVolume& command) {
  const Volume* deleted = catalog_.find_deleted_volume(command.uuid());
  if (deleted == nullptr) return make_missing_deletion_error(command.name());
  if (!deleted->name().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the deleted volume is moving to another pool; wait for that, or run "
                      "'pairstore move cancel {}'",
                      deleted->name());
  }
  const proto::VolumeDeletion deletion = deleted->protection().deletion();
  const VolumeId volume_id = deleted->id();
  // The lost records may have undeleted and written it.
  const bool follows_data_loss =
      deletion.follows_data_loss() || deletion.data_generation() != catalog_.get_data_generation();
  const auto replication = sets_.find_group_replication(*deleted);
  if (catalog_.is_strict() && !replication) return forward_error(replication);
  if (Status status = catalog_.undelete_volume(volume_id, command, follows_data_loss); !status) {
    return status;
  }
  // A member that was deleted later had been removed from the replication, whose destination has
  // kept its copy as an ordinary volume.
  if (catalog_.is_strict() && *replication &&
      deletion.unix_milliseconds() <= (*replication)->start_unix_milliseconds()) {
    catalog_.update_protection(volume_id, [&replication](proto::VolumeProtection& protection) {
      *protection.mutable_replication() = **replication;
    });
  }
  proto::VolumeAccess access = get_current_access(access_.get_hosts(), deletion.item());
  for (auto& mapping : *access.mutable_mappings()) {
    if (follows_data_loss) mapping.set_needs_remap(true);
  }
  access_.import_volume(volume_id, std::move(access));
  return {};
}

ProtectionTable::Operations ProtectionTable::purge_volumes(const VolumeIdList& volume_ids) {
  std::vector<VolumeOperation> operations;
  for (const VolumeId volume_id : volume_ids) {
    if (!catalog_.get_protection_index().get_deleted_ids().contains(volume_id)) continue;
    operations.push_back(catalog_.remove_volume(volume_id));
  }
  return operations;
}

Status ProtectionTable::lock_snapshots(const proto::ProtectionCommand::LockSnapshots& command) {
  const proto::PoolTime& now = catalog_.get_pool_time();
  const proto::PoolTime end = add_seconds(now, command.lock_seconds());
  std::vector<VolumeId> snapshot_ids;
  for (const std::string& volume_name : command.volume_names()) {
    const std::string name = make_snapshot_name(volume_name, command.name());
    const Volume* snapshot = catalog_.find_by_name(name);
    if (snapshot == nullptr) return make_missing_volume_error(name);
    if (!has_deadline_passed(snapshot->protection().lock_end(), end)) return check_unlocked(name);
    snapshot_ids.push_back(snapshot->id());
  }
  for (const VolumeId snapshot_id : snapshot_ids) {
    catalog_.update_protection(snapshot_id, [&end](proto::VolumeProtection& protection) {
      *protection.mutable_lock_end() = end;
    });
  }
  return {};
}

const proto::VolumeAccess& get_incoming_access(const VolumeCatalog& catalog,
                                               const proto::Command& command) {
  const Volume* deleted = catalog.find_undeleted_volume(command);
  return deleted == nullptr ? command.move().put_image().item().access()
                            : deleted->protection().deletion().item().access();
}

}  // namespace pairstore
