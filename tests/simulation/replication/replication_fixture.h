#pragma once

#include "manager/moves/volume_move.h"
#include "protocol/principal.h"
#include "simulation/replication/two_sites.h"

namespace pairstore::simulation {

template <typename T>
ErrorCode get_error_code(const Result<T>& result) {
  return result ? ErrorCode::kOk : result.error().code;
}

class ReplicationTest : public testing::Test, public TwoSites {
 protected:
  explicit ReplicationTest(size_t pairs_per_site = 1, uint64_t capacity_bytes = 32 * kMiB,
                           bool is_compressed = false)
      : TwoSites(1, pairs_per_site, capacity_bytes, /*core_count=*/0, is_compressed) {}

  void start_replication() {
    write_randomly(east, 300);
    ASSERT_TRUE(create_replication());
    expect_equal_replica(west);
  }
  void expect_equal_replica(SimulatedSite& site) {
    ASSERT_TRUE(wait_for_update(site)) << east.summarize_replication().report().obstacle()
                                       << west.summarize_replication().report().obstacle();
    EXPECT_TRUE(site.read_volumes() == history.get_contents());
  }
  uint64_t get_sent_bytes(SimulatedSite& site) {
    world.run_for(std::chrono::milliseconds(1500));
    return site.summarize_replication().report().sent_bytes();
  }
  bool wait_for_obstacle(SimulatedSite& site, std::string_view text) {
    return poll_until(
        [&] { return site.summarize_replication().report().obstacle().contains(text); });
  }
  Status write_block(SimulatedSite& site, const std::string& name, uint64_t value = 1) {
    return world.run_task(
        write_sectors(site.get_client(), {site.find_volume_id(name), 0, kSectorsPerBlock}, value));
  }
  PoolClient& connect_to_west(const Principal& principal) {
    ClusterConfig& config = world.retain_value(west.pairs[0].config);
    config.principal = principal;
    config.secret = derive_handshake_key(config.secret, principal);
    Process& process = world.add_process(fmt::format("remote{}", world.get_machines().size()));
    return process.adopt_object(create_pool_client(process, {.cluster = &config}));
  }
  static Status dissolve_replication(SimulatedSite& site) {
    proto::ReplicationCommand command;
    command.mutable_dissolve();
    return site.change_replication(command);
  }
  // As the owner does when a host's write lacks space.
  static Status release_points(SimulatedSite& site) {
    proto::ReplicationCommand command;
    command.mutable_release_points();
    return site.change_replication(command);
  }
  static Status add_volume(SimulatedSite& site, const std::string& name) {
    proto::ReplicationCommand command;
    command.mutable_add_volumes()->add_volume_names(name);
    return site.change_replication(command);
  }
  static Status remove_volume(SimulatedSite& site, const std::string& name) {
    proto::ReplicationCommand command;
    command.mutable_remove_volumes()->add_volume_names(name);
    return site.change_replication(command);
  }
  // Registers the host too, and returns its principal.
  static Principal map_volume(SimulatedSite& site, const std::string& volume_name,
                              const std::string& host_name) {
    constexpr CredentialId kCredentialId = 1000;
    proto::Command command;
    command.mutable_access()->set_volume_name(volume_name);
    proto::HostRecord& host = *command.mutable_access()->mutable_map_volume()->mutable_host();
    host.set_name(host_name);
    host.set_version(1);
    host.set_registration_id(1);
    host.set_credential_id(kCredentialId);
    EXPECT_TRUE(site.execute_command(command));
    return {host_name, kCredentialId};
  }
  void cut_sites() {
    set_sites_cut(true);
    world.run_for(std::chrono::seconds(1));
  }
  proto::VolumeInfo query_volume(SimulatedSite& site, const std::string& name) {
    return world.run_task(site.get_client().query_volumes(name)).value().volumes(0);
  }
  proto::VolumeIdentity get_identity(SimulatedSite& site, const std::string& name) {
    return query_volume(site, name).identity();
  }
};

class FullPoolReplicationTest : public ReplicationTest {
 protected:
  FullPoolReplicationTest() : ReplicationTest(1, 8 * kMiB) {}
};

class MovedReplicationTest : public ReplicationTest {
 protected:
  MovedReplicationTest() : ReplicationTest(/*pairs_per_site=*/2) {}

  Result<Move> begin_move_in(SimulatedSite& site, std::vector<std::string> names) {
    const SimulatedPair& source = site.get_pair();
    const SimulatedPair& destination = site.pairs[&source == &site.pairs.front() ? 1 : 0];
    return world.run_task(begin_move(
        operator_process, {source.get_pool(), destination.get_pool(), std::move(names)}));
  }
  void complete_move(const Move& move) {
    const auto progress = world.run_task(run_move(operator_process, move));
    ASSERT_TRUE(progress) << progress.error().message;
    ASSERT_TRUE(world.run_task(finish_move(operator_process, move, *progress)));
  }
};

}  // namespace pairstore::simulation
