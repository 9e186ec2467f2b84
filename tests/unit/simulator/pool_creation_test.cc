#include "manager/admin/pool_creation.h"

#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {
namespace {

struct IssuedIds {
  VolumeId volume_id = 0;
  ClientId client_id = 0;
};

IssuedIds issue_ids(SimulatedCluster& cluster, const std::string& name) {
  IssuedIds ids;
  get_test_hooks().on_request_committed = [&ids](const CommittedRequest& request) {
    ids.client_id = std::max(ids.client_id, request.client_id);
  };
  ids.volume_id =
      cluster.get_world().run_task(create_volume(cluster.add_client(name), name, kMiB)).value();
  get_test_hooks().on_request_committed = nullptr;
  return ids;
}

void restart_with_empty_directories(SimulatedCluster& cluster) {
  const auto restart_node = [](auto& node) {
    node.power_off();
    node.get_machine().get_storage().remove_all_files();
    node.power_on();
  };
  for (size_t index = 0; index < kQuorumShelfCount; ++index) restart_node(cluster.get_shelf(index));
  for (size_t index = 0; index < kControllerCount; ++index) {
    restart_node(cluster.get_controller(index));
  }
}

TEST(PoolCreationTest, OnlyARequestCreatesAPoolAndItsIdsAreNew) {
  SimulatedCluster cluster;
  World& world = cluster.get_world();
  ASSERT_TRUE(cluster.wait_until_healthy());
  const IssuedIds first = issue_ids(cluster, "first");
  std::set<VolumeId> volume_ids{first.volume_id};
  std::set<ClientId> client_ids{first.client_id};

  for (const std::string name : {"second", "third"}) {
    restart_with_empty_directories(cluster);
    world.run_for(std::chrono::seconds(5));
    for (size_t index = 0; index < kControllerCount; ++index) {
      EXPECT_FALSE(world.run_task(cluster.accept_data_loss(index)));
      EXPECT_TRUE(cluster.get_controller(index).get_status().is_awaiting_creation());
    }
    ASSERT_TRUE(world.run_task(create_pool(cluster.get_operator_process(), cluster.get_pool(),
                                           /*is_new_cluster=*/false, std::chrono::seconds(5))));
    ASSERT_TRUE(cluster.wait_until_healthy());
    const IssuedIds ids = issue_ids(cluster, name);
    EXPECT_TRUE(volume_ids.insert(ids.volume_id).second);
    EXPECT_TRUE(client_ids.insert(ids.client_id).second);

    // The partner has derived the same IDs from the journal.
    ASSERT_TRUE(world.run_task(cluster.hand_over(0)));
    EXPECT_EQ(issue_ids(cluster, name + "-next").volume_id, ids.volume_id + 1);
  }
}

}  // namespace
}  // namespace pairstore::simulation
