#include <gmock/gmock.h>

#include "pool/journal_writer.h"
#include "pool/replicas/replica_placement.h"
#include "protocol/principal.h"
#include "unit/pool/fixed_level_replication.h"

namespace pairstore {
namespace {

// A pool with the replication `records` of the volume `data`.
class ReplicatingPool {
 public:
  ReplicatingPool(FeatureLevel level, const proto::PoolLifetime& lifetime)
      : writer_(state, replication_, /*epoch=*/1, lifetime, /*on_seal=*/[] {}) {
    replication_.feature_level = level;
    proto::JournalCommand creation;
    creation.mutable_host_command()->mutable_create_volume()->set_name("data");
    creation.mutable_host_command()->mutable_create_volume()->set_size_bytes(kMiB);
    EXPECT_TRUE(writer_.append_command({}, creation));
    proto::ReplicationCommand command;
    command.mutable_create()->set_remote_name("west");
    command.mutable_create()->set_interval_seconds(1);
    command.mutable_create()->add_volume_names("data");
    EXPECT_TRUE(change_replication(command));
  }

  Status change_replication(proto::ReplicationCommand command) {
    command.set_name("records");
    proto::JournalCommand record;
    *record.mutable_host_command()->mutable_protection()->mutable_replication() =
        std::move(command);
    return writer_.append_command({}, record);
  }

  Bytes memory = Bytes(kMiB);
  JournalRing ring{memory};
  PoolState state{ring};

 private:
  FixedLevelReplication replication_;
  JournalWriter writer_;
};

TEST(ReplicationRulesTest, PoolOfLevel5DecidesAsRelease020) {
  for (const FeatureLevel level : {5, 6}) {
    ReplicatingPool pool(level, {});
    proto::ReplicationCommand command;
    command.mutable_demote();
    ASSERT_TRUE(pool.change_replication(command));
    command.mutable_promote();
    ASSERT_TRUE(pool.change_replication(command));
    EXPECT_EQ(find_membership(pool.state.get_catalog().find_by_name("data"))->generation(),
              level == 5 ? 1 : 0);
    command.mutable_release_points();
    command.set_has_strict_rules(true);
    EXPECT_EQ(pool.change_replication(command).has_value(), level == 6);
  }
}

TEST(ReplicationRulesTest, RecoveryPointsLeaveTheLastVolumeIds) {
  proto::PoolLifetime lifetime;
  lifetime.set_seed("seed");
  lifetime.set_id_offset(UINT32_MAX - (UINT32_MAX / 20));
  const ReplicatingPool pool(kSupportedFeatureLevel, lifetime);
  ClusterConfig config;
  config.pairs.emplace_back().pools.push_back({.name = "pool"});
  const auto check_command = [&](const proto::Command& command) {
    return check_replica_admission(pool.state, {.cluster = &config}, kAdministratorCredentialId,
                                   command);
  };
  proto::Command command;
  command.mutable_create_snapshot()->set_name("hourly");
  EXPECT_TRUE(check_command(command));
  command.mutable_create_snapshot()->mutable_recovery_point()->set_id(1);
  const Status status = check_command(command);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("move the replicated volumes"));
  command.mutable_create_snapshot()->mutable_recovery_point()->set_is_final(true);
  EXPECT_TRUE(check_command(command));
}

}  // namespace
}  // namespace pairstore
