#include "fuzz/fuzz_cluster.h"

#include "cli/deployment/config_generator.h"
#include "controller/pool_node.h"
#include "manager/admin/pool_creation.h"
#include "shelf/server/shelf_server.h"

namespace pairstore::fuzz {
namespace {

// Shorter than a disk write, so that requests overlap.
constexpr Duration kMessageInterval = std::chrono::microseconds(20);
constexpr Duration kSettlingTime = std::chrono::milliseconds(200);

ClusterConfig make_config() {
  ClusterConfig config = generate_cluster_config("/fuzz", {.pool_size_bytes = 64 * kMiB}).value();
  config.secret = std::string(32, 's');
  config.pairs[0].pools.resize(1);
  config.pairs[0].journal_size_bytes = kMinJournalRegionSize;
  config.settings.detection.is_peer_timeout_adaptive = false;
  config.settings.detection.peer_timeout = 3 * config.settings.detection.heartbeat_interval;
  return config;
}

PoolNode& start_controller(simulation::Process& process, size_t controller_index) {
  const PoolNodeOptions options{FuzzCluster::get_pool(), controller_index, controller_index + 1};
  return process.adopt_object(start_pool_node(process, process, options).value());
}

}  // namespace

PoolLocator FuzzCluster::get_pool() {
  static const ClusterConfig config = make_config();
  return {.cluster = &config};
}

void FuzzCluster::start_shelf(size_t shelf_index) {
  simulation::Process& shelf = world_.add_process(get_pool().get_pair().shelves[shelf_index].name);
  shelf.adopt_object(start_shelf_server(shelf, get_pool(), shelf_index).value());
}

void FuzzCluster::start_pair() {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) start_shelf(index);
  const PoolNode& node = start_controller(owner_, 0);
  start_controller(world_.add_process("partner"), 1);
  PAIRSTORE_CHECK(
      run_task(create_pool(host_, get_pool(), /*is_new_cluster=*/true, std::chrono::seconds(10))));

  proto::Command command;
  command.mutable_create_volume()->set_name(kVolumeName);
  command.mutable_create_volume()->set_size_bytes(kMiB);
  const auto client = create_pool_client(host_, get_pool());
  PAIRSTORE_CHECK(run_task(client->execute_command(command)));
  while (node.get_status().record().mirror_state() != proto::MIRROR_STATE_IN_SYNC) {
    world_.run_for(get_pool().get_settings().detection.heartbeat_interval);
  }
}

void FuzzCluster::set_owner_isolated(bool is_isolated) {
  for (simulation::Machine& machine : world_.get_machines()) {
    if (&machine == &host_.get_machine() || &machine == &owner_.get_machine()) continue;
    world_.get_network().set_two_way_cut(owner_.get_machine(), machine, is_isolated);
  }
}

void FuzzCluster::deliver_messages(std::span<const ByteSpan> messages,
                                   absl::FunctionRef<void(ByteSpan)> send) {
  for (const ByteSpan message : messages) {
    send(message);
    world_.run_for(kMessageInterval);
  }
  world_.run_for(kSettlingTime);
}

}  // namespace pairstore::fuzz
