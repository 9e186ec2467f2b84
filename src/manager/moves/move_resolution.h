// Ends a move that is past its copy, whatever either pool has lost since. Each step that deletes a
// copy or a record first waits until the other pool has checkpointed the state that justifies it.
#pragma once

#include "manager/moves/move_context.h"

namespace pairstore {

// For an export that is COMMITTED or IN_DOUBT. Returns true once the destination serves the
// volumes, and false if it never will and the source has them again.
Task<Result<bool>> resolve_cutover(MoveContext& context, const proto::MoveExport& state);

// Ends a suspension that destination, a listing of the move, shows, unless the source has reverted
// the move.
Task<Status> resume_import(MoveContext& context, const proto::MoveQueryResult& destination);

// Deletes the source's copy. Fails with kUnavailable if the destination has lost the activation.
Task<Status> finish_export(MoveContext& context);

// Requires an export that has ended.
Task<Status> discard_import(MoveContext& context);
// The destination's part of discard_import(). is_abandoned renames any activated volumes.
Task<Status> close_import(MoveEndpoint& destination, bool is_abandoned);

}  // namespace pairstore
