#pragma once

#include <map>
#include <mutex>

#include "base/uuid.h"
#include "config/cluster_config.h"
#include "frontend/access_view.h"
#include "protocol/mailbox.pb.h"

namespace pairstore {

// Returns the UUID from which a pool's target names are formed. Until an owner has stored it in
// record, it is derived from the cluster secret, as in release 0.1.0.
Uuid get_target_uuid(const PoolLocator& pool, const proto::MailboxRecord& record);

// The target names of one controller's pools, so that discovery on one pool's event loop can list
// the others. Thread-safe.
class TargetDirectory {
 public:
  void set_uuid(size_t pool_index, const Uuid& uuid);
  [[nodiscard]] std::optional<Uuid> find_uuid(size_t pool_index) const;
  void set_moved_subsystems(size_t pool_index, MovedSubsystems subsystems);
  [[nodiscard]] std::set<SubsystemName> list_moved_subsystems(size_t pool_index,
                                                              const std::string& host_nqn) const;

 private:
  mutable std::mutex mutex_;
  std::map<size_t, Uuid> uuids_;
  std::map<size_t, MovedSubsystems> moved_subsystems_;
};

}  // namespace pairstore
