#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/types.h"
#include "base/uuid.h"
#include "protocol/access.pb.h"
#include "protocol/host_buckets.h"

namespace pairstore {

class PoolState;

inline constexpr size_t kMaxMappedVolumeCount = 16384;

// See proto::SubsystemName.
struct SubsystemName {
  static SubsystemName from_message(const proto::SubsystemName& message) {
    return {message.pool_name(), Uuid::from_bytes(message.target_uuid()).value_or(Uuid())};
  }

  std::string pool_name;
  Uuid target_uuid;

  auto operator<=>(const SubsystemName&) const = default;
};

// A volume as one host sees it.
struct MappedVolume {
  std::string name;
  Uuid uuid;
  uint64_t size_bytes = 0;
  bool has_nguid = false;  // See AccessControl::has_nguid().
  // is_read_only and is_refused apply to stock hosts. See AccessControl::check_stock_request().
  bool is_read_only = false;
  bool is_refused = false;
  std::optional<uint16_t> lun;
  // Present while the volume moves, and another pool serves it or is about to.
  std::optional<proto::StandbyMapping::Phase> standby_phase;
  // See proto::TargetIdentity. Without a subsystem, the volume ID determines the NSID.
  std::optional<SubsystemName> subsystem;
  uint32_t namespace_id = 0;
  uint16_t port_group_offset = 0;
  Uuid scsi_uuid;

  [[nodiscard]] bool is_standby() const { return standby_phase.has_value(); }
  // The move's destination may have changed its size since.
  [[nodiscard]] bool has_left_pool() const {
    return is_standby() && standby_phase != proto::StandbyMapping::INCOMING;
  }
  bool operator==(const MappedVolume&) const = default;
};

using MappedVolumes = std::map<VolumeId, MappedVolume>;
// Never null in a view. Consecutive views share it unless it may have changed.
using SharedMappedVolumes = std::shared_ptr<const MappedVolumes>;

struct HostView {
  proto::HostRecord record;
  SharedMappedVolumes volumes;  // Empty unless can_be_stock_host(record).
};

// A copy of a pool's registered hosts and their volumes. It is never changed, so any thread may
// read it.
struct AccessView {
  // Returns null if no host has that name.
  [[nodiscard]] const HostView* find_host(const std::string& name) const;
  // Takes time in proportion to the hosts.
  [[nodiscard]] const HostView* find_host_by_credential(uint64_t credential_id) const;

  // By get_host_bucket(), and each sorted by name. They are never null, and consecutive views share
  // those that have not changed.
  std::array<std::shared_ptr<const std::vector<HostView>>, kHostBucketCount> buckets;
  uint32_t id_offset = 0;  // See MailboxRecord.
  uint64_t version = 0;    // See ViewVersions.
};

// previous is null, or an earlier view of state. Returns it if nothing has changed.
std::shared_ptr<const AccessView> update_access_view(const PoolState& state,
                                                     std::shared_ptr<const AccessView> previous);

// By the NQN of a host: the subsystems of its volumes that have a TargetIdentity.
using MovedSubsystems = std::map<std::string, std::set<SubsystemName>>;
MovedSubsystems list_moved_subsystems(const PoolState& state);

}  // namespace pairstore
