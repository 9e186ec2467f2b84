#include "frontend/target_directory.h"

#include "protocol/volume_identity.h"

namespace pairstore {

Uuid get_target_uuid(const PoolLocator& pool, const proto::MailboxRecord& record) {
  const Uuid stored = Uuid::from_bytes(record.target_uuid()).value_or(Uuid());
  return stored.is_nil() ? derive_legacy_uuid(pool, 0) : stored;
}

void TargetDirectory::set_uuid(size_t pool_index, const Uuid& uuid) {
  const std::scoped_lock lock(mutex_);
  uuids_[pool_index] = uuid;
}

std::optional<Uuid> TargetDirectory::find_uuid(size_t pool_index) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = uuids_.find(pool_index);
  return entry == uuids_.end() ? std::nullopt : std::optional(entry->second);
}

void TargetDirectory::set_moved_subsystems(size_t pool_index, MovedSubsystems subsystems) {
  const std::scoped_lock lock(mutex_);
  moved_subsystems_[pool_index].swap(subsystems);
}

std::set<SubsystemName> TargetDirectory::list_moved_subsystems(size_t pool_index,
                                                               const std::string& host_nqn) const {
  const std::scoped_lock lock(mutex_);
  const auto pool = moved_subsystems_.find(pool_index);
  if (pool == moved_subsystems_.end() || !pool->second.contains(host_nqn)) return {};
  return pool->second.at(host_nqn);
}

}  // namespace pairstore
