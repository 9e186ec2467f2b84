#pragma once

#include <set>

#include "simulation/cluster/simulated_pair.h"
#include "simulation/simulator/sector_io.h"

namespace pairstore::simulation {

// The model of a volume during one move, and its only host. The host's requests are sequential, so
// every legal state of the volume is the result of a prefix of its writes.
class MovingVolume {
 public:
  static constexpr uint32_t kSectorCount = 384;  // One request reads all of them.

  // Which pool has applied a write, as far as its time tells.
  enum class Pool : uint8_t { kSource, kDestination, kUnknown };

  // The prefixes with min_count to max_count writes.
  struct Prefixes {
    size_t min_count = 0;
    size_t max_count = SIZE_MAX;
  };

  MovingVolume(World& world, std::string name);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] uint64_t get_request_count() const { return request_count_; }

  // Starts a new host, which knows only this pair. The volume must be in its last adopted state.
  void start_host(const SimulatedPair& pair, VolumeId volume_id);
  // Waits for the host's request. Fails if it has had a wrong read or an unjustified error.
  Status stop_host();
  void record_commit() { is_committed_ = true; }
  void record_rollback(Pool pool) { rolled_back_pools_.insert(pool); }

  [[nodiscard]] size_t get_write_count() const { return writes_.size(); }
  // Returns the length of the prefix that no rollback so far may have lost.
  [[nodiscard]] size_t get_durable_count() const;
  [[nodiscard]] bool has_state(const SectorValues& contents, Prefixes prefixes) const;
  // Starts a new history. Requires a stopped host and checkpointed contents.
  void adopt_state(SectorValues contents);

 private:
  struct Write {
    SectorRange range;
    uint64_t value = 0;
    std::optional<Pool> acknowledging_pool;
  };

  Task<Status> run_host(PoolClient& client, VolumeId volume_id);
  Task<Status> send_write(PoolClient& client, SectorRange range);
  Task<Status> verify_contents(PoolClient& client, VolumeId volume_id);

  World& world_;
  std::string name_;
  Process& process_;
  SectorValues initial_contents_ = SectorValues(kSectorCount);
  std::vector<Write> writes_;
  std::set<Pool> rolled_back_pools_;
  uint64_t last_value_ = 0;
  uint64_t request_count_ = 0;
  bool is_committed_ = false;
  bool is_stopping_ = false;
  Task<Status> host_;
};

}  // namespace pairstore::simulation
