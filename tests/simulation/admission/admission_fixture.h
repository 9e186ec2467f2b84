#pragma once

#include <gmock/gmock.h>

#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {

// A healthy pair and one client, which is the administrator.
class AdmissionFixture : public testing::Test {
 protected:
  explicit AdmissionFixture(ClusterOptions options = {}) : cluster_(std::move(options)) {
    EXPECT_TRUE(cluster_.wait_until_healthy());
  }

  static ErrorCode get_code(const Status& status) {
    return status ? ErrorCode::kOk : status.error().code;
  }

  ErrorCode execute_command(const std::function<void(proto::Command&)>& fill_command) {
    proto::Command command;
    fill_command(command);
    return get_code(world_.run_task(client_.execute_command(command)));
  }

  VolumeId add_volume(const std::string& name, uint64_t size_bytes) {
    return world_.run_task(create_volume(client_, name, size_bytes)).value();
  }

  ErrorCode write_range(VolumeId volume_id, uint64_t offset, size_t size) {
    return get_code(
        world_.run_task(write_volume(client_, volume_id, offset, Bytes(size, std::byte{1}))));
  }

  // bytes_per_second applies to each shelf. 0 removes the limit.
  void limit_checkpoints(uint64_t bytes_per_second) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster_.get_shelf(index).set_data_write_limit(bytes_per_second);
    }
  }

  void run_for(Duration duration) {
    world_.run_until([] { return false; }, duration);
  }

  SimulatedCluster cluster_;
  World& world_ = cluster_.get_world();
  PoolClient& client_ = cluster_.add_client("host");
};

}  // namespace pairstore::simulation
