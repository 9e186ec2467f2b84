// One pair with one pool, running the production code in a World:
//
//   simulation::SimulatedCluster cluster;
//   ASSERT_TRUE(cluster.wait_until_healthy());
//   PoolClient& client = cluster.add_client("host");
//   cluster.get_controller(0).kill();
//   EXPECT_TRUE(cluster.get_world().run_task(client.open_session()));
#pragma once

#include <deque>

#include "host/client/pool_client.h"
#include "simulation/cluster/simulated_nodes.h"

namespace pairstore::simulation {

// Has the smallest journal, the settings of `pairstore dev up`, and controller 0 as the home owner.
// The peer and hang timeouts are fixed at 1 s and 350 ms, so that a test can time its faults.
ClusterConfig make_cluster_config(uint64_t capacity_bytes = 64 * kMiB,
                                  size_t data_disks_per_shelf = 2,
                                  size_t shelf_count = kQuorumShelfCount);
void add_iscsi_addresses(ClusterConfig& config);
void enable_adaptive_timeouts(Settings& settings);

struct ClusterOptions {
  uint64_t seed = 1;
  ClusterConfig config = make_cluster_config();
  std::string master_key;   // Empty disables encryption.
  uint32_t core_count = 0;  // Of each controller and shelf. It determines their threads.
  uint64_t memory_budget_bytes = MemoryBudget::kDefaultSize;
};

class SimulatedCluster {
 public:
  static constexpr Duration kRecoveryTimeout = std::chrono::minutes(2);

  // Starts every node and the creation of the pool. No simulated time passes.
  explicit SimulatedCluster(ClusterOptions options = {});

  World& get_world() { return world_; }
  [[nodiscard]] PoolLocator get_pool() const { return {.cluster = &config_}; }
  SimulatedController& get_controller(size_t index) { return controllers_[index]; }
  SimulatedShelf& get_shelf(size_t index) { return shelves_[index]; }
  [[nodiscard]] size_t get_shelf_count() const { return shelves_.size(); }
  // Runs the operator's requests.
  Process& get_operator_process() { return operator_process_; }

  // Adds a machine called host_name with a client that lives as long as the cluster.
  PoolClient& add_client(const std::string& host_name, PoolClientOptions options = {});

  Task<Status> send_admin_request(size_t controller_index, proto::AdminRequest request);
  Task<Status> hand_over(size_t source_index);
  Task<Status> take_over_from_disk_log(size_t controller_index);
  // Powers the controller on, and requests that once. Returns false unless it has waited for it.
  [[nodiscard]] bool start_without_partner(size_t controller_index);
  // From now on, an operator requests that of a controller whose partner is stopped, whenever it
  // waits for an absent node without any trace of a newer write.
  void continue_without_stopped_partners();
  Task<Status> accept_data_loss(size_t controller_index);
  void set_pair_link_cut(bool is_cut);
  // Cuts the controller off from its partner and the shelves, but not from hosts.
  void set_controller_isolated(size_t controller_index, bool is_isolated);
  // Requires that no controller is running.
  void set_journal_sync(bool is_enabled) { config_.settings.journal.sync = is_enabled; }
  void set_capacity(uint64_t size_bytes) { config_.pairs[0].pools[0].capacity_bytes = size_bytes; }
  void set_log_location(LogLocation location) { config_.settings.journal.log = location; }

  // Returns the index of the controller that serves the highest epoch.
  [[nodiscard]] std::optional<size_t> find_owner() const;
  // Succeeds if the pool is served, mirrored and fully redundant, according to the controllers.
  [[nodiscard]] Status check_health() const;

  // Runs the world until predicate holds, and evaluates it every few simulated milliseconds.
  bool poll_until(const std::function<bool()>& predicate, Duration timeout = kRecoveryTimeout);
  bool wait_until_healthy();

 private:
  Task<> end_waits_for_stopped_partners();

  ClusterConfig config_;
  World world_;
  Process& operator_process_;
  std::deque<SimulatedShelf> shelves_;
  std::deque<SimulatedController> controllers_;
  Task<> operator_task_;
};

bool is_waiting_for_absent_node(SimulatedController& controller);

// Creates a volume and returns its ID.
Task<Result<VolumeId>> create_volume(PoolClient& client, std::string name, uint64_t size_bytes,
                                     bool is_compressed = false);
Task<Result<Bytes>> read_volume(PoolClient& client, VolumeId volume_id, uint64_t offset,
                                size_t length);
Task<Status> write_volume(PoolClient& client, VolumeId volume_id, uint64_t offset, Bytes data);
Task<Status> zero_volume(PoolClient& client, VolumeId volume_id, uint64_t offset, uint64_t length);

}  // namespace pairstore::simulation
