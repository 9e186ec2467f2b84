#include "pool/state/volume_protection_index.h"

#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

void remove_member(ProtectionIndex::MembersByName& sets, const std::string& name,
                   VolumeId volume_id) {
  const auto entry = sets.find(name);
  if (entry == sets.end()) return;
  entry->second.erase(volume_id);
  if (entry->second.empty()) sets.erase(entry);
}

}  // namespace

void ProtectionIndex::add_volume(const proto::PoolMetadata::Volume& volume) {
  const proto::VolumeProtection& protection = volume.protection();
  if (protection.has_lock_end()) {
    const proto::PoolTime& end = protection.lock_end();
    lock_ends_[{end.running_milliseconds(), volume.id()}] = end.unix_milliseconds();
  }
  if (protection.has_deletion()) {
    const proto::PoolTime& expiry = protection.deletion().expiry();
    deletion_expiries_[{expiry.running_milliseconds(), volume.id()}] = expiry.unix_milliseconds();
    deleted_ids_.insert(volume.id());
    deleted_uuids_.emplace(volume.uuid(), volume.id());
    deleted_uuids_.emplace(derive_deletion_id(volume.uuid(), protection.deletion()).to_bytes(),
                           volume.id());
    if (!protection.group_name().empty())
      deleted_groups_[protection.group_name()].insert(volume.id());
    for (const auto& schedule : protection.schedules()) {
      deleted_schedules_[schedule.name()].insert(volume.id());
    }
    deletion_bytes_ += protection.deletion().ByteSizeLong();
    if (!volume.name().empty()) ++transit_count_;
    return;
  }
  if (protection.has_staging()) {
    updates_[protection.staging().membership().name()].insert(volume.id());
  }
  if (volume.name().empty()) return;
  if (protection.has_replication()) {
    replications_[protection.replication().name()].insert(volume.id());
  }
  if (protection.has_recovery_point()) {
    points_[protection.recovery_point().replication_name()].insert(volume.id());
  }
  if (!protection.group_name().empty()) groups_[protection.group_name()].insert(volume.id());
  for (const auto& schedule : protection.schedules()) {
    schedules_[schedule.name()].insert(volume.id());
  }
}

void ProtectionIndex::remove_volume(const proto::PoolMetadata::Volume& volume) {
  const proto::VolumeProtection& protection = volume.protection();
  if (protection.has_lock_end()) {
    lock_ends_.erase({protection.lock_end().running_milliseconds(), volume.id()});
  }
  if (protection.has_deletion()) {
    deletion_expiries_.erase({protection.deletion().expiry().running_milliseconds(), volume.id()});
    deleted_ids_.erase(volume.id());
    deleted_uuids_.erase({volume.uuid(), volume.id()});
    deleted_uuids_.erase(
        {derive_deletion_id(volume.uuid(), protection.deletion()).to_bytes(), volume.id()});
    remove_member(deleted_groups_, protection.group_name(), volume.id());
    for (const auto& schedule : protection.schedules()) {
      remove_member(deleted_schedules_, schedule.name(), volume.id());
    }
    deletion_bytes_ -= protection.deletion().ByteSizeLong();
    if (!volume.name().empty()) --transit_count_;
  }
  remove_member(updates_, protection.staging().membership().name(), volume.id());
  remove_member(replications_, protection.replication().name(), volume.id());
  remove_member(points_, protection.recovery_point().replication_name(), volume.id());
  if (!protection.group_name().empty())
    remove_member(groups_, protection.group_name(), volume.id());
  for (const auto& schedule : protection.schedules()) {
    remove_member(schedules_, schedule.name(), volume.id());
  }
}

VolumeId ProtectionIndex::find_deleted_id(const std::string& uuid) const {
  const auto entry = deleted_uuids_.lower_bound({uuid, 0});
  return entry != deleted_uuids_.end() && entry->first == uuid ? entry->second : 0;
}

}  // namespace pairstore
