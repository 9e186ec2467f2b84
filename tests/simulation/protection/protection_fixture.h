#pragma once

#include "simulation/admission/admission_fixture.h"
#include "simulation/protection/protection_commands.h"

namespace pairstore::simulation {

class ProtectionFixture : public AdmissionFixture {
 protected:
  static constexpr uint64_t kCapacityBytes = 16 * kMiB;
  static constexpr Duration kRetention = std::chrono::seconds(60);

  ProtectionFixture() : AdmissionFixture({.config = make_config()}) {}

  static ClusterConfig make_config() {
    ClusterConfig config = make_cluster_config(kCapacityBytes);
    config.settings.protection.deleted_volume_retention = kRetention;
    return config;
  }

  ErrorCode run_command(const proto::Command& command) {
    return get_code(world_.run_task(client_.execute_command(command)));
  }

  proto::QueryResult query_volumes(std::string_view selector) {
    return world_.run_task(client_.query_volumes(std::string(selector))).value();
  }
  proto::VolumeInfo query_volume(const std::string& name) { return query_volumes(name).volumes(0); }
  std::vector<std::string> list_names(std::string_view selector) {
    std::vector<std::string> names;
    const proto::QueryResult result = query_volumes(selector);
    for (const proto::VolumeInfo& volume : result.volumes()) names.push_back(volume.name());
    return names;
  }

  ErrorCode restore_snapshot(const std::string& volume_name, const std::string& name) {
    return execute_command([&](proto::Command& command) {
      *command.mutable_restore_snapshot() = make_snapshot(volume_name, name).create_snapshot();
      command.set_is_forced(true);
    });
  }
  ErrorCode clone_volume(const std::string& name, const std::string& source_name) {
    return execute_command([&](proto::Command& command) {
      command.mutable_clone_volume()->set_name(name);
      command.mutable_clone_volume()->set_source_name(source_name);
    });
  }

  proto::PoolStatus get_owner_status() {
    return cluster_.get_controller(cluster_.find_owner().value()).get_status();
  }
  void set_wall_clock_offset(Duration offset) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      cluster_.get_controller(index).get_process().set_wall_clock_offset(offset);
    }
  }
  void restart_owner() {
    SimulatedController& owner = cluster_.get_controller(cluster_.find_owner().value());
    owner.kill();
    run_for(std::chrono::milliseconds(500));
    owner.start();
    ASSERT_TRUE(cluster_.wait_until_healthy());
  }
  void stop_pool_for(Duration duration) {
    for (size_t index = 0; index < kControllerCount; ++index) cluster_.get_controller(index).kill();
    run_for(duration);
    for (size_t index = 0; index < kControllerCount; ++index)
      cluster_.get_controller(index).start();
    ASSERT_TRUE(cluster_.wait_until_healthy());
  }

  VolumeId data_id_ = add_volume("data", 4 * kMiB);
  std::string data_uuid_ = query_volume("data").identity().uuid();
};

}  // namespace pairstore::simulation
