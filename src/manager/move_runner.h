#pragma once

#include <set>

#include "base/logger.h"
#include "manager/catalog/change_witness.h"
#include "manager/moves/volume_move.h"

namespace pairstore {

// Runs moves in the background and records their results in the catalog. Thread-safe.
class MoveRunner {
 public:
  MoveRunner(KeyValueStore& store, PoolGateway& pools, Catalog& catalog, ChangeWitness& witness)
      : store_(store), pools_(pools), catalog_(catalog), witness_(witness) {}
  ~MoveRunner() { pools_.cancel_tasks(); }

  // Does nothing if this manager already runs the move, or runs its limit of them. In that case
  // resume_abandoned_moves() starts it later.
  void start_move(const Move& move) { start_task({.move = move, .is_copying = true}); }

  [[nodiscard]] bool is_running(uint64_t move_id);

  // Starts the moves that have no mover and are in previous_ids, and replaces previous_ids.
  Status resume_abandoned_moves(std::set<uint64_t>& previous_ids, Duration timeout);

 private:
  struct MoveTask {
    Move move;
    bool is_copying = false;
    bool is_suspended = false;  // Hosts wait for the task.
    // Replaces move.source if that pool is no member.
    std::optional<std::string> removed_source_name;
  };
  struct RunningMove {
    std::future<void> completion;
    std::string source_pool_name;  // Empty once the move is known to have stopped copying.
  };

  void start_task(const MoveTask& task);
  // Makes room for other moves if running ones from the pool are no longer copying.
  void record_ended_copies(const PoolLocator& source, const proto::MoveQueryResult& listing,
                           const std::set<uint64_t>& earlier_ids);
  Status run_task(MoveTask task);
  // Cancels a copying move whose destination is no member. After a success, a removal of that pair
  // finds the export.
  Status check_destination(const Move& move);
  // Fails unless a majority of the pools confirms that, because the store may have been restored.
  Status check_pool_is_removed(const std::string& pool_name);
  // True if `move cancel --accept-data-loss` has given up a volume of the move's import.
  Result<bool> is_destination_abandoned(const Move& move);
  Status complete_move(const Move& move);

  KeyValueStore& store_;
  PoolGateway& pools_;
  Catalog& catalog_;
  ChangeWitness& witness_;
  Logger logger_{"move"};
  std::mutex mutex_;
  std::map<uint64_t, RunningMove> running_moves_;  // By move ID.
};

}  // namespace pairstore
