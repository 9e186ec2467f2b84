// The names under which hosts see pools.
#pragma once

#include "frontend/nvme/nvme_protocol.h"
#include "frontend/target_directory.h"

namespace pairstore::nvme {

inline constexpr std::string_view kDiscoveryNqn = "nqn.2014-08.org.nvmexpress.discovery";

inline std::string parse_nqn(const NqnField& field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

// Each scan of Linux iterates over all NSIDs below the highest active one, so they start at 1
// whatever the pool's MailboxRecord.id_offset. The subsystem's NQN tells a recreated pool apart
// instead.
constexpr uint32_t get_namespace_id(VolumeId volume_id, uint32_t id_offset) {
  return volume_id - id_offset;
}

constexpr VolumeId get_volume_id(uint32_t namespace_id, uint32_t id_offset) {
  return namespace_id + id_offset;
}

std::vector<Address> list_target_addresses(const PoolLocator& pool);
std::string format_subsystem_nqn(const PoolLocator& pool, const Uuid& target_uuid);
std::string format_subsystem_nqn(const SubsystemName& name);
// Without a record, returns the NQN of a pool whose id_offset is 0.
std::string get_subsystem_nqn(const PoolLocator& pool, const proto::MailboxRecord& record = {});

}  // namespace pairstore::nvme
