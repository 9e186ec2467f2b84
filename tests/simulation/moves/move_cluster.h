#pragma once

#include <gtest/gtest.h>

#include "host/client/volume_client.h"
#include "manager/moves/volume_move.h"
#include "simulation/cluster/simulated_pair.h"
#include "simulation/simulator/request_history.h"

namespace pairstore::simulation {

// Three pairs, and hosts whose requests are checked for linearizability.
class MoveCluster {
 public:
  static constexpr uint32_t kSectorCount = (2 * kMiB / kSectorSize) + 3;  // Of each volume.

  explicit MoveCluster(uint64_t seed = 1, uint64_t last_pair_capacity = 64 * kMiB,
                       bool has_portals = false);

  // Creates a volume in the first pair.
  VolumeId add_volume(const std::string& name, uint64_t size_bytes = kSectorCount * kSectorSize);
  Status execute_command(size_t pair_index, const proto::Command& command);
  Status take_snapshot(size_t pair_index, const std::string& volume_name, const std::string& name);
  proto::QueryResult list_volumes(size_t pair_index, const std::string& selector = "");
  SectorValues read_contents(size_t pair_index, const std::string& name);
  uint64_t get_settled_used_bytes(size_t pair_index);

  // Returns the client of a new host that knows only one pair.
  PoolClient& add_host(VolumeId volume_id, const PoolClientOptions& options = {},
                       size_t pair_index = 0, const ExpectedVolume& expected = {});
  // The load functions record their requests in the history, and expect each to succeed.
  void write_randomly(PoolClient& client, VolumeId volume_id, int request_count);
  void start_load(PoolClient& client, VolumeId volume_id, Duration max_think_time);
  void stop_load_and_check_history();

  Move begin_move(size_t source_index, size_t destination_index, std::vector<std::string> names,
                  uint64_t max_bytes_per_second = 0);
  // Repeats run_move() until the move has ended, and finishes it, as a manager does.
  Result<proto::MoveProgress> complete_move(const Move& move);
  // Expects no volume, hidden volume, unfinished move or used block.
  void expect_empty_pool(size_t pair_index);

  World world;
  Process& operator_process = world.add_process("operator");
  std::deque<SimulatedPair> pairs;
  Duration longest_pause{};  // Between two completions of the load's writes.

 private:
  Task<> run_load(PoolClient& client, VolumeId volume_id, Duration max_think_time);
  Task<> send_read(PoolClient& client, SectorRange range);
  Task<> send_write(PoolClient& client, SectorRange range);
  SectorRange draw_range(VolumeId volume_id);

  RequestHistory history_{world};
  uint64_t last_value_ = 0;
  Duration last_write_time_{};
  bool is_load_stopped_ = false;
  std::vector<Task<>> load_tasks_;
};

}  // namespace pairstore::simulation
