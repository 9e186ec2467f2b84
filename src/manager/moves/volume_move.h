// Moves volumes with their snapshots to another pool while hosts use them. The two pools hold all
// of a move's state, so any of these tasks can be cancelled, repeated or run twice at any point.
#pragma once

#include "host/client/pool_client.h"
#include "protocol/move.pb.h"

namespace pairstore {

struct Move {
  PoolLocator source;
  PoolLocator destination;
  uint64_t id = 0;
  std::string warning;  // For the operator, from begin_move().
  // An operator has given up the destination's copy. Matters only if the source has no export.
  bool is_destination_abandoned = false;
};

struct MoveRequest {
  PoolLocator source;
  PoolLocator destination;
  std::vector<std::string> volume_names;  // They switch to the destination at one point.
  uint64_t max_bytes_per_second = 0;      // Of the copy of snapshots. 0 means no limit.
  uint64_t id = 0;                        // Of a new move. 0 selects a random one.
  // The source refuses the move with kStaleRequest if it has another.
  std::optional<uint64_t> catalog_generation;
  bool ignores_host_paths = false;  // See MoveCommand.BeginExport.
};

// Selects one move, or with a move_id of 0 every move of a pool that has not ended.
proto::MoveQuery make_list_moves_query(uint64_t move_id = 0);

// Records the move in the source pool. Returns the existing move if an equal one is copying.
Task<Result<Move>> begin_move(Runtime& runtime, MoveRequest request);

// Continues the move, and fences any other task that runs it, until the destination serves the
// volumes. After a retryable error, call it again. kStaleRequest means that another task has taken
// over. kCancelled means that the move was cancelled or has failed, and has left nothing behind.
Task<Result<proto::MoveProgress>> run_move(Runtime& runtime, Move move);

// Ends the move after run_move() has returned progress and the caller has recorded the new
// location. Deletes the source's copy once the destination has checkpointed its own. After an
// error, start again with run_move().
Task<Status> finish_move(Runtime& runtime, Move move, proto::MoveProgress progress);

// Fails with kFailedPrecondition after the cutover. Needs only the source pool: a current or later
// run_move() removes the partial copy from the destination.
Task<Status> cancel_move(Runtime& runtime, const Move& move, std::string reason);

// Returns the source's retained copy to service without asking the destination, which must never
// serve again. Has no effect unless the export is in its cutover. See MoveRequest for
// catalog_generation.
Task<Status> force_revert(Runtime& runtime, const Move& move, std::string reason,
                          std::optional<uint64_t> catalog_generation = std::nullopt);

// Ends the import of a move whose source has left the cluster, and ignores move.source. Activated
// volumes stay in the destination, and a partial copy is deleted.
Task<Status> end_orphaned_import(Runtime& runtime, Move move);

}  // namespace pairstore
