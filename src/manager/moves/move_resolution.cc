#include "manager/moves/move_resolution.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

using proto::MoveCommand;
using proto::MoveExport;

// An export that was committed without preparation is of protocol version 1, under which an
// activation leaves no record.
bool is_activated(const MoveExport& state, const proto::MoveQueryResult& destination) {
  if (destination.imports().empty()) return !state.is_prepared();
  return destination.imports(0).state() == proto::Import::ACTIVATED;
}

// Repeats deletion until the pool withholds at most one command's worth, which the end of the move
// deletes. Each gets its own checkpoint, because the store needs far longer for it than the loop.
Task<Status> delete_withheld_items(MoveEndpoint& pool, MoveCommand deletion) {
  Result<proto::MoveQueryResult> listing = co_await pool.send_query(make_list_moves_query());
  while (listing && listing->withheld_count() > kMaxDeletionsPerCommand) {
    const Status status = co_await pool.execute_command(deletion);
    if (!status) co_return status;
    record_probe("move.withheld_items_deleted");
    listing = co_await pool.read_checkpointed_state();
  }
  co_return listing ? Status() : forward_error(listing);
}

}  // namespace

Task<Result<bool>> resolve_cutover(MoveContext& context, const MoveExport& state) {
  const bool is_in_doubt = state.state() == MoveExport::IN_DOUBT;
  MoveCommand command;
  if (is_in_doubt) {
    // A host that had learned of the lost commit may still try to activate the import.
    command.mutable_abort_import();
  } else {
    record_probe("move.activation_requested");
    command.mutable_activate_import();
  }
  Status status = co_await context.destination.execute_command(command);
  if (!status) co_return forward_error(status);
  const auto destination = co_await context.destination.send_query(make_list_moves_query());
  if (!destination) co_return forward_error(destination);
  if (is_activated(state, *destination)) {
    status = co_await resume_import(context, *destination);
    if (!status) co_return forward_error(status);
    if (state.has_standby_mappings()) {
      record_probe("move.path_release_requested");
      command.mutable_release_paths();
      // If this fails, finish_export has the same effect on hosts.
      std::ignore = co_await context.source.execute_command(command);
    }
    co_return true;
  }

  const PoolLocator& pool = is_in_doubt ? context.move.source : context.move.destination;
  command.mutable_revert_export()->set_reason(
      fmt::format("pool {} was rolled back during the cutover; check the data and move it again",
                  pool.get_pool().name));
  status = co_await context.source.execute_command(command);
  if (!status) co_return forward_error(status);
  co_return false;
}

Task<Status> resume_import(MoveContext& context, const proto::MoveQueryResult& destination) {
  if (destination.imports().empty() || !destination.imports(0).is_suspended()) co_return Status();
  MoveCommand command;
  command.set_resume_import(destination.imports(0).suspension_count());
  // Fences a force_revert() whose sender has found the destination stopped.
  proto::Command fence;
  fence.mutable_advance_catalog_generation();
  const Status fenced = co_await context.source.get_client().execute_command(fence);
  if (!fenced) co_return fenced;
  const auto source = co_await context.source.send_query(make_list_moves_query());
  if (!source) co_return forward_error(source);
  if (source->exports().empty() || source->exports(0).state() == MoveExport::CANCELLED) {
    co_return Status();
  }
  co_return co_await context.destination.execute_command(command);
}

Task<Status> finish_export(MoveContext& context) {
  record_probe("move.finish_started");
  // With the commit on disk, a rollback of the source no longer needs a manager.
  const auto source_checkpoint = context.source.read_checkpointed_state();
  const auto destination_checkpoint = is_mutation_enabled("move-destination-checkpoint")
                                          ? context.destination.send_query(make_list_moves_query())
                                          : context.destination.read_checkpointed_state();
  const auto source = co_await source_checkpoint;
  const auto destination = co_await destination_checkpoint;
  if (!source) co_return forward_error(source);
  if (!destination) co_return forward_error(destination);
  if (source->exports().empty() || source->exports(0).state() == MoveExport::FINISHED) {
    co_return Status();
  }
  if (!is_activated(source->exports(0), *destination)) {
    co_return make_error(ErrorCode::kUnavailable, "pool {} has lost the activation of move {:016x}",
                         context.move.destination.get_pool().name, context.move.id);
  }
  MoveCommand command;
  command.mutable_delete_withheld_snapshots();
  Status status = co_await delete_withheld_items(context.source, command);
  if (!status) co_return status;
  *command.mutable_finish_export() = context.progress;
  status = co_await context.source.execute_command(command);
  record_probe("move.finished");
  co_return status;
}

Task<Status> discard_import(MoveContext& context) {
  bool is_abandoned = context.move.is_destination_abandoned;
  if (!is_mutation_enabled("move-end-checkpoint")) {
    const auto source = co_await context.source.read_checkpointed_state();
    if (!source) co_return forward_error(source);
    if (!source->exports().empty() && !has_ended(source->exports(0))) {
      co_return make_error(ErrorCode::kUnavailable, "pool {} has lost the end of move {:016x}",
                           context.move.source.get_pool().name, context.move.id);
    }
    if (!source->exports().empty()) {
      is_abandoned = source->exports(0).state() == MoveExport::CANCELLED;
    }
  }
  co_return co_await close_import(context.destination, is_abandoned);
}

Task<Status> close_import(MoveEndpoint& destination, bool is_abandoned) {
  MoveCommand command;
  command.mutable_delete_withheld_images();
  Status status = co_await delete_withheld_items(destination, command);
  if (!status) co_return status;
  command.mutable_discard_import();
  if (is_abandoned) {
    const auto listing = co_await destination.send_query(make_list_moves_query());
    if (!listing) co_return forward_error(listing);
    if (!listing->imports().empty() && has_safe_revert(listing->imports(0))) {
      command.mutable_abandon_import();
    }
  }
  status = co_await destination.execute_command(command);
  record_probe("move.import_discarded");
  co_return status;
}

}  // namespace pairstore
