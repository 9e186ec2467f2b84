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

}  // namespace pairstore
