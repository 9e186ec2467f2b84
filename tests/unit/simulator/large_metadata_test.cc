#include <gmock/gmock.h>

#include "protocol/frame.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

constexpr int kMappedVolumeCount = 1400;
constexpr int kMappedHostCount = 100;

std::string make_long_name(char letter, int index) {
  return fmt::format("{}{:04}", std::string(59, letter), index);
}

Task<Status> map_volume_to_all_hosts(PoolClient& client, std::string volume_name) {
  std::vector<Task<Status>> commands;
  commands.reserve(kMappedHostCount);
  for (int index = 0; index < kMappedHostCount; ++index) {
    proto::Command command;
    command.mutable_access()->set_volume_name(volume_name);
    proto::HostRecord& host = *command.mutable_access()->mutable_map_volume()->mutable_host();
    host.set_name(make_long_name('h', index));
    host.set_version(1);
    host.set_credential_id(1000 + index);
    commands.push_back(client.execute_command(command));
  }
  for (const Task<Status>& command : commands) {
    const Status status = co_await command;
    if (!status) co_return status;
  }
  co_return Status();
}

TEST(LargeMetadataTest, MetadataAboveTheFrameLimitIsListedAndResynchronized) {
  ClusterOptions options{.config = make_cluster_config(512 * kMiB)};
  options.config.pairs[0].journal_size_bytes = 256 * kMiB;
  options.config.settings.checkpoint.interval = std::chrono::hours(1);
  SimulatedCluster cluster(options);
  World& world = cluster.get_world();
  ASSERT_TRUE(cluster.wait_until_healthy());
  PoolClient& client = cluster.add_client("host");
  for (int index = 0; index < kMappedVolumeCount; ++index) {
    ASSERT_TRUE(world.run_task(create_volume(client, make_long_name('v', index), kMiB)));
    ASSERT_TRUE(world.run_task(map_volume_to_all_hosts(client, make_long_name('v', index))));
  }

  // The first takeover checkpoints the metadata, and each resync after it sends that checkpoint.
  for (const size_t controller_index : {0, 1}) {
    cluster.get_controller(controller_index).kill();
    const proto::QueryResult listing = world.run_task(client.query_volumes("")).value();
    ASSERT_EQ(listing.volumes_size(), kMappedVolumeCount);
    EXPECT_GT(listing.ByteSizeLong(), kMaxFrameBodySize);
    for (int index = 0; index < kMappedVolumeCount; ++index) {
      ASSERT_EQ(listing.volumes(index).name(), make_long_name('v', index));
      ASSERT_EQ(listing.volumes(index).access().mappings_size(), kMappedHostCount);
    }
    ASSERT_TRUE(cluster.poll_until([&] {
      return cluster.get_controller(1 - controller_index).get_status().journal_used_bytes() == 0;
    }));
    cluster.get_controller(controller_index).start();
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
}

}  // namespace
}  // namespace pairstore::simulation
