#pragma once

#include <set>

#include "base/logger.h"
#include "manager/catalog/change_witness.h"
#include "manager/moves/volume_move.h"

namespace pairstore {

// Runs moves in the background and records their results in the catalog. Thread-safe.
class MoveRunner {
 public:
  MoveRunner(const KeyValueStore& store, PoolGateway& pools, Catalog& catalog,
             ChangeWitness& witness)
      : store_(store), pools_(pools), catalog_(catalog), witness_(witness) {}
  ~MoveRunner() { pools_.cancel_tasks(); }

  // Does nothing if this manager already runs the move, or runs its limit of them. In that case
  // resume_abandoned_moves() starts it later.
  void start_move(const Move& move);

  // Starts the moves that have no mover and are in previous_ids, and replaces previous_ids.
  Status resume_abandoned_moves(std::set<uint64_t>& previous_ids, Duration timeout);

 private:
  Status complete_move(const Move& move);

  const KeyValueStore& store_;
  PoolGateway& pools_;
  Catalog& catalog_;
  ChangeWitness& witness_;
  Logger logger_{"move"};
  std::mutex mutex_;
  std::map<uint64_t, std::future<void>> running_moves_;  // By move ID.
};

}  // namespace pairstore
