#pragma once

#include "protocol/feature_level.h"
#include "replication/remote_cluster.h"

namespace pairstore {

// Runs one replication whose local volumes are its SOURCE or DEMOTED. It is only a client of the
// two pools, and reads all that it needs from them, so another controller can continue at any step.
// Each command names the state that it expects, so two senders at once do no harm either.
class ReplicationSender {
 public:
  struct Dependencies {
    Runtime& runtime;
    std::string name;
    std::function<std::shared_ptr<PoolClient>()> get_local_client;
    Result<std::shared_ptr<RemoteCluster>> remote_cluster;
    uint64_t& sent_bytes;  // Outlives the sender.
  };

  explicit ReplicationSender(Dependencies dependencies);

 private:
  using State = proto::ReplicationState;

  Task<> run_steps();
  // Returns the delay before the next step.
  Task<Result<Duration>> run_step();
  Task<Status> read_local_state();
  Task<Status> read_remote_state();
  Task<Result<RemoteReplication>> locate_replica(bool checks_names);
  Task<Status> check_remote_names();

  // These are for a remote that has a replica, or nothing.
  Task<Result<Duration>> update_replica();
  // Fails if the replica has followed a source that was promoted after this one.
  [[nodiscard]] Status check_generation() const;
  Task<Status> forget_released_points();
  // Returns true if no rollback of the remote pool can undo its newest point.
  bool track_remote_checkpoints();
  Task<Status> prune_points();
  Task<Status> delete_point(const State::Point& point);
  // Takes a newer point instead of the one that has failed, once that is due.
  Task<Status> replace_failed_point();
  [[nodiscard]] const State::Point* find_unsent_point() const;
  [[nodiscard]] Duration get_time_until_next_point() const;
  Task<Status> send_point(const State::Point& point);

  // For a remote that is a source too.
  Task<Result<Duration>> yield_to_remote_source();
  Task<Result<uint64_t>> count_diverged_bytes(const State::Point* base);

  Task<Status> take_point();
  Task<Result<Duration>> become_replica(uint64_t base_point_id,
                                        std::optional<uint64_t> diverged_bytes);
  // point is the replica's newest, or null.
  void report_recovery_point(const State::Point* point);
  Task<> send_report();
  Task<> report_during_copy();
  [[nodiscard]] std::unexpected<Error> make_remote_error(const Error& error) const;

  Dependencies dependencies_;
  Runtime& runtime_;
  const std::string& name_;
  std::shared_ptr<PoolClient> local_client_;
  State local_;
  FeatureLevel local_level_ = kFirstFeatureLevel;
  bool has_seen_replica_ = false;  // With a complete first copy.
  RemoteReplication remote_;       // Its pool is null while the replica's location is unknown.
  // The ID of each point that remote_.pool has had since its checkpoint, and its journal's head
  // then.
  std::deque<std::pair<uint64_t, uint64_t>> uncheckpointed_points_;
  uint64_t checkpointed_point_id_ = 0;
  // The point whose contents the last update could not read or store, and when to replace it.
  uint64_t failed_point_id_ = 0;
  TimePoint replacement_time_;
  proto::ReplicationReport report_;
  Task<> task_;
};

}  // namespace pairstore
