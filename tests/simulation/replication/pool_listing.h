#pragma once

#include <gtest/gtest.h>

#include "protocol/replication_rules.h"
#include "simulation/cluster/simulated_pair.h"

namespace pairstore::simulation {

// What a pool's administrator can query.
struct PoolListing {
  // Returns null unless a volume or a snapshot has that name.
  [[nodiscard]] const proto::VolumeInfo* find_name(const std::string& name) const;

  std::vector<proto::VolumeInfo> volumes;
  std::vector<proto::VolumeInfo> snapshots;
  std::vector<proto::VolumeInfo> deleted_volumes;
  std::vector<proto::HostRecord> hosts;
  std::vector<proto::ReplicationState> replications;  // Without their points.
};

PoolListing query_listing(World& world, SimulatedPair& pair);

// Returns the escaped wire format, because the lite runtime has no text format.
std::string format_message(const google::protobuf::MessageLite& message);
// Returns the deletion ID of a deleted volume, and otherwise the UUID.
std::string get_volume_key(const proto::VolumeInfo& volume);
// False while the volume is demoted or a replica.
bool is_usable_by_hosts(const proto::VolumeInfo& volume);

void expect_unique_identities(const PoolListing& listing);
void expect_promises_within_capacity(const PoolListing& listing, const proto::PoolStatus& status);
// Ignores usage, clocks, and the snapshots of schedules and replications. It ignores replicas only
// if the background work may have changed them: after a new point or a completed reversal.
void expect_equal_listings(const PoolListing& before, const PoolListing& after);

}  // namespace pairstore::simulation
