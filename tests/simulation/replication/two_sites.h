#pragma once

#include <gtest/gtest.h>

#include "protocol/replication_rules.h"
#include "simulation/cluster/simulated_pair.h"
#include "simulation/simulator/sector_io.h"

namespace pairstore::simulation {

inline constexpr const char* kReplicationName = "records";
inline constexpr std::array<const char*, 2> kReplicatedNames{"data", "log"};
inline constexpr uint32_t kReplicatedSectorCount = (kMiB / kSectorSize) + 3;  // Of each volume.

using GroupContents = std::array<SectorValues, kReplicatedNames.size()>;

// The states through which one writer has taken the volumes. It sends a write only after the reply
// to the previous one, so a crash-consistent copy is one of these states.
class WriteHistory {
 public:
  WriteHistory();

  [[nodiscard]] const GroupContents& get_contents() const { return contents_; }
  // Starts another history from contents.
  void reset_contents(GroupContents contents);
  void record_write_start(size_t volume_index, const SectorRange& range, uint64_t value);
  void record_acknowledgement(int64_t unix_milliseconds);
  // Succeeds if contents is a state that has every write acknowledged before unix_milliseconds.
  [[nodiscard]] testing::AssertionResult check_contents(const GroupContents& contents,
                                                        int64_t unix_milliseconds) const;

 private:
  GroupContents contents_;
  uint64_t digest_ = 0;
  uint64_t previous_digest_ = 0;
  // By a state's digest: when the write after it was acknowledged.
  std::map<uint64_t, int64_t> end_times_;
};

// A cluster whose pairs are reached without a manager.
class SimulatedSite {
 public:
  SimulatedSite(World& world, std::string name, size_t pair_count, uint64_t capacity_bytes,
                uint32_t core_count);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  // Returns the pair that has the volumes, or will probably get them.
  SimulatedPair& get_pair();
  PoolClient& get_client() { return *get_pair().administrator; }

  Status execute_command(const proto::Command& command);
  Status change_replication(proto::ReplicationCommand command);
  Status promote_replica();
  Status demote_volumes(bool undoes_promotion = false);
  // Returns an empty state if the site lacks the replication.
  proto::ReplicationState summarize_replication();
  proto::ReplicationState describe_points();
  std::vector<std::string> list_names();
  VolumeId find_volume_id(const std::string& name);

  // Registers a remote, as `remote export` does, and returns its principal.
  Principal export_remote(const std::string& remote_name, bool is_remote = true);
  // As `remote add` does, with a file that lists the first pair_count pairs.
  void add_remote(SimulatedSite& remote, const Principal& principal, size_t pair_count = SIZE_MAX);

  GroupContents read_snapshots(const std::string& snapshot_name);
  // Reads one group snapshot, which it then deletes.
  GroupContents read_volumes();
  // Deletes both journals, and accepts the loss.
  void roll_back_pool();
  void wait_until_in_sync();

  std::deque<SimulatedPair> pairs;

 private:
  proto::ReplicationState query_replication(SimulatedPair& pair, const proto::MoveQuery& query);

  World& world_;
  std::string name_;
  uint64_t last_version_ = 0;
};

// Two sites that have each other's credentials, with a round trip of 80 ms between them. The first
// has the volumes.
class TwoSites {
 public:
  explicit TwoSites(uint64_t seed = 1, size_t pairs_per_site = 1,
                    uint64_t capacity_bytes = 32 * kMiB, uint32_t core_count = 0,
                    bool is_compressed = false);

  Status create_replication(uint64_t interval_seconds = 1, uint64_t max_bytes_per_second = 0);
  void set_sites_cut(bool is_cut);
  void reset_site_connections();

  void write_randomly(SimulatedSite& site, int request_count);
  void start_load(SimulatedSite& site);
  void stop_load();
  // Requires that site has a replica. Checks it against the recovery points that both sites report.
  void check_replica(SimulatedSite& site, SimulatedSite* source = nullptr) const;
  // Waits until the replica has a point from after this call.
  [[nodiscard]] bool wait_for_update(SimulatedSite& site);
  [[nodiscard]] bool wait_for_role(SimulatedSite& site, proto::ReplicationMembership::Role role);
  [[nodiscard]] bool poll_until(const std::function<bool()>& predicate);
  [[nodiscard]] int64_t get_unix_milliseconds() const;

  World world;
  Process& operator_process = world.add_process("operator");
  SimulatedSite east;
  SimulatedSite west;
  WriteHistory history;

 private:
  void visit_links(const std::function<void(Machine&, Machine&)>& visit);
  std::vector<std::pair<PoolClient*, VolumeId>> open_volumes(SimulatedSite& site);
  Task<> send_write();
  Task<> run_load();

  std::vector<std::pair<PoolClient*, VolumeId>> volumes_;
  uint64_t last_value_ = 0;
  bool is_load_stopped_ = false;
  Task<> load_task_;
};

}  // namespace pairstore::simulation
