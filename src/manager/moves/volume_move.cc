#include "manager/moves/volume_move.h"

#include <absl/algorithm/container.h>

#include <set>

#include "base/test_hooks.h"
#include "host/client/pool_client_set.h"
#include "manager/moves/cutover.h"
#include "manager/moves/image_builder.h"
#include "manager/moves/image_plan.h"
#include "manager/moves/live_copy.h"
#include "manager/moves/move_resolution.h"
#include "manager/moves/standby_update.h"

namespace pairstore {
namespace {

using proto::MoveCommand;
using proto::MoveExport;

constexpr Duration kReportInterval = std::chrono::milliseconds(250);
// Keeps start_round below kMaxCommandSize. Further snapshots are copied again.
constexpr int kMaxRetainedRangeCount = 1500;

Status check_pool_version(const PoolLocator& pool, const proto::MoveQueryResult& listing) {
  if (listing.protocol_version() != 0) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "pool {} has move protocol version 1 and the manager has version {}; upgrade "
                    "its pair first",
                    pool.get_pool().name, kMoveProtocolVersion);
}

Status check_source_copier(const PoolLocator& pool, const proto::MoveQueryResult& listing) {
  if (listing.accepts_copy_jobs()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the owner of pool {} runs a release that cannot copy volumes to another pool; "
                    "upgrade its pair first",
                    pool.get_pool().name);
}

// True if the pool still has to clean up after another move of one of the volumes.
bool has_ending_move(const proto::MoveQueryResult& listing, const MoveExport& state) {
  const auto has_common_name = [&state](const auto& other) {
    return other.move_id() != state.move_id() &&
           absl::c_find_first_of(other.volume_names(), state.volume_names()) !=
               other.volume_names().end();
  };
  return absl::c_any_of(listing.imports(), has_common_name) ||
         absl::c_any_of(listing.exports(), [&has_common_name](const MoveExport& other) {
           return is_in_cutover(other) && has_common_name(other);
         });
}

// Returns the activation that has brought one of names into the pool, or null. Its source reverts
// the move if this pool is lost, which is safe only while no third pool has the volume.
const proto::Import* find_activation(const proto::MoveQueryResult& listing, const NameSet& names) {
  const auto activation = absl::c_find_if(listing.imports(), [&names](const proto::Import& move) {
    return move.state() == proto::Import::ACTIVATED &&
           absl::c_any_of(move.volume_names(),
                          [&names](const std::string& name) { return names.contains(name); });
  });
  return activation == listing.imports().end() ? nullptr : &*activation;
}

std::string describe_wait(const proto::Import& activation) {
  return fmt::format(
      "the move waits until the previous one, from pool {0}, has ended; that needs "
      "pool {0} online",
      activation.source_pool_name());
}

using NameList = google::protobuf::RepeatedPtrField<std::string>;

// Returns at least one page.
Result<std::vector<NameList>> divide_names(const NameSet& names, const PoolLocator& pool,
                                           FeatureLevel level) {
  if (names.size() > kMaxNamesPerCommand && !supports_feature(level, Feature::kPagedMoves)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the move has {} volumes, and pool {} takes {} at feature level {}; upgrade "
                      "both of its controllers",
                      names.size(), pool.get_pool().name, kMaxNamesPerCommand, level);
  }
  std::vector<NameList> pages(1);
  for (const std::string& name : names) {
    if (std::cmp_equal(pages.back().size(), kMaxNamesPerCommand)) pages.emplace_back();
    *pages.back().Add() = name;
  }
  return pages;
}

MoveCommand make_start_round_command(const MoveContext& context, const ImageMap& images) {
  MoveCommand command;
  MoveCommand::StartRound& request = *command.mutable_start_round();
  request.set_logs_snapshots(supports_feature(context.source_level, Feature::kPagedMoves));
  request.set_carries_protection(supports_feature(
      std::min(context.source_level, context.destination_level), Feature::kProtection));
  // Below that level, a destination cannot turn a snapshot's image into a temporary one.
  const bool includes_pinned =
      request.logs_snapshots() && supports_feature(context.destination_level, Feature::kPagedMoves);
  auto& ranges = *request.mutable_retained_id_ranges();
  for (const VolumeId id : select_retained_snapshots(images, includes_pinned)) {
    if (!request.logs_snapshots()) {
      request.add_retained_ids(id);
    } else if (!ranges.empty() && *ranges.rbegin() + 1 == id) {
      *ranges.rbegin() = id;
    } else if (ranges.size() < 2 * kMaxRetainedRangeCount) {
      ranges.Resize(ranges.size() + 2, id);
    }
  }
  return command;
}

class Mover {
 public:
  Mover(Runtime& runtime, const Move& move) : context_(runtime, move) {}

  Task<Result<proto::MoveProgress>> complete_move() {
    Result<MoveExport> state = co_await read_export();
    if (state && state->state() == MoveExport::COPYING) {
      const Status status = co_await copy_or_cancel(*state);
      if (status) {
        state->set_state(MoveExport::COMMITTED);
        state->set_is_prepared(true);
        state->set_has_standby_mappings(has_standby_mappings_);
      } else {
        state = co_await read_export();
        if (state && state->state() == MoveExport::COPYING) co_return forward_error(status);
      }
    }
    if (state && is_in_cutover(*state)) {
      const Result<bool> is_activated = co_await resolve_cutover(context_, *state);
      if (!is_activated) co_return forward_error(is_activated);
      if (*is_activated) co_return get_final_progress();
      state = co_await read_export();
    }
    if (!state) co_return forward_error(state);
    if (state->state() == MoveExport::FINISHED) co_return state->progress();

    const Status status = co_await discard_import(context_);
    if (!status) co_return forward_error(status);
    co_return make_error(ErrorCode::kCancelled, "{}", state->cancel_reason());
  }

  Task<> close_sessions() { return context_.close_sessions(); }

 private:
  Task<Result<MoveExport>> read_export() {
    const auto listing = co_await context_.source.send_query(make_list_moves_query());
    if (!listing) co_return forward_error(listing);
    const Status status = check_pool_version(context_.move.source, *listing);
    if (!status) co_return forward_error(status);
    context_.source_level = get_feature_level(*listing);
    context_.source.set_feature_level(context_.source_level);
    if (!listing->exports().empty()) {
      const MoveExport& state = listing->exports(0);
      const Status support = check_source_copier(context_.move.source, *listing);
      if (!support && state.state() == MoveExport::COPYING) co_return forward_error(support);
      co_return state;
    }
    // The source keeps a prepared move until it has ended, so an import that is not activated can
    // only be of a move that was cancelled or rolled back.
    MoveExport forgotten;
    forgotten.set_state(MoveExport::CANCELLED);
    forgotten.set_cancel_reason("the source pool has no record of the move");
    co_return forgotten;
  }

  // Succeeds if it has committed. Cancels the move after an error that a retry would repeat.
  Task<Status> copy_or_cancel(const MoveExport& state) {
    round_ = state.round();
    context_.ignores_host_paths = state.ignores_host_paths();
    context_.volume_names = {state.volume_names().begin(), state.volume_names().end()};
    context_.progress.set_copied_bytes(state.progress().copied_bytes());
    context_.progress.set_total_bytes(state.progress().total_bytes());
    context_.progress.set_write_bytes_per_second(state.progress().write_bytes_per_second());
    const Task<> reporter = report_periodically();
    const Task<> watcher = watch_destination();
    Status status = co_await wait_for_previous_move();
    if (status) status = co_await wait_for_destination(state);
    if (status) status = co_await run_round(state);
    while (!status && status.error().code == ErrorCode::kNotFound) {
      status = co_await run_round(state);
    }
    if (status) co_return status;
    Error& error = status.error();
    if (error.code == ErrorCode::kSessionExpired) error.code = ErrorCode::kUnavailable;
    if (error.is_retryable() || error.code == ErrorCode::kStaleRequest) co_return status;
    MoveCommand command;
    command.mutable_cancel_export()->set_reason(error.message);
    const Status cancellation = co_await context_.source.execute_command(command);
    co_return cancellation ? status : cancellation;
  }

  Task<Status> wait_for_previous_move() {
    const TimePoint deadline = context_.clock.get_time() + MoveEndpoint::kRequestTimeout;
    while (true) {
      const auto listing =
          co_await context_.source.get_client().query_move(make_list_moves_query());
      if (!listing) co_return forward_error(listing);
      const proto::Import* activation = find_activation(*listing, context_.volume_names);
      if (activation == nullptr) co_return Status();
      if (context_.clock.get_time() >= deadline) {
        co_return make_error(ErrorCode::kUnavailable, "{}", describe_wait(*activation));
      }
      co_await sleep_for(context_.clock, kReportInterval);
    }
  }

  Task<Status> wait_for_destination(const MoveExport& state) {
    const TimePoint deadline = context_.clock.get_time() + MoveEndpoint::kRequestTimeout;
    PoolClient& destination = context_.destination.get_client();
    while (true) {
      const auto listing = co_await destination.query_move(make_list_moves_query());
      if (!listing) co_return forward_error(listing);
      context_.destination_level = get_feature_level(*listing);
      context_.destination.set_feature_level(context_.destination_level);
      if (!has_ending_move(*listing, state) || context_.clock.get_time() >= deadline) {
        co_return check_pool_version(context_.move.destination, *listing);
      }
      co_await sleep_for(context_.clock, kReportInterval);
    }
  }

  // Fails with kNotFound if another round is needed.
  Task<Status> run_round(const MoveExport& state) {
    const TimePoint start_time = context_.clock.get_time();
    const Task<> updater = update_standby_attributes_periodically();
    const uint64_t initial_bytes = context_.progress.copied_bytes();
    Status status = co_await start_round();
    // A move that its hosts cannot follow ends before its copy.
    if (status && !context_.destination.serves_stock_hosts()) {
      PathPreparation paths(context_);
      status = co_await paths.read_source_hosts();
    }
    if (!status) co_return status;
    context_.progress.clear_awaited_host_names();
    context_.copier.limit_rate(state.max_bytes_per_second());
    Result<ImageMap> images = co_await build_images(context_);
    if (!images) co_return forward_error(images);

    WriteLogCopier log_copier(context_, *images);
    status =
        co_await copy_live_volumes(context_, *images, log_copier, state.max_bytes_per_second());
    context_.copier.limit_rate(0);
    Cutover cutover(context_, *images, log_copier);
    if (status) status = co_await cutover.catch_up_and_commit();
    if (status) hold_time_ = cutover.get_hold_time();
    has_standby_mappings_ = cutover.has_standby_mappings();
    const uint64_t round_bytes = context_.progress.copied_bytes() - initial_bytes;
    if (log_copier.has_log_overflowed() &&
        !is_converging(std::exchange(previous_round_bytes_, round_bytes), round_bytes)) {
      context_.slow_hosts(round_bytes, context_.clock.get_time() - start_time);
    }
    co_return status;
  }

  // Fences the earlier rounds in the source before the destination, so that none of them can commit
  // once this one changes an image.
  Task<Status> start_round() {
    const auto pages =
        divide_names(context_.volume_names, context_.move.destination, context_.destination_level);
    if (!pages) co_return forward_error(pages);
    context_.destination.set_round(0);
    const Result<ImageMap> images = co_await list_images(context_.destination);
    if (!images) co_return forward_error(images);
    MoveCommand command = make_start_round_command(context_, *images);
    context_.source.set_round(++round_);
    context_.destination.set_round(round_);
    Status status = co_await context_.source.execute_command(command);
    if (!status) {
      context_.source.set_round(--round_);
      co_return status;
    }
    started_round_ = round_;
    record_probe("move.round_started");
    command.mutable_open_import()->set_source_pool_name(context_.move.source.get_pool().name);
    for (const NameList& names : *pages) {
      *command.mutable_open_import()->mutable_volume_names() = names;
      if (status) status = co_await context_.destination.execute_command(command);
      command.mutable_open_import()->set_is_extension(true);
    }
    co_return status;
  }

  proto::MoveProgress get_final_progress() {
    context_.progress.set_write_bytes_per_second(0);
    if (hold_time_) {
      context_.progress.set_cutover_microseconds((context_.clock.get_time() - *hold_time_) /
                                                 std::chrono::microseconds(1));
    }
    return context_.progress;
  }

  Task<> report_periodically() {
    while (true) {
      co_await sleep_for(context_.clock, kReportInterval);
      const bool is_started = started_round_ == round_;
      const uint64_t round = round_;
      const auto report = co_await context_.report_progress();
      // A copy of snapshots would not notice that the move was cancelled or taken over.
      if (!report && !report.error().is_retryable() && is_started && round == round_) {
        context_.copier.abort_copy(report.error());
      }
    }
  }

  // For the standby mappings of earlier rounds. The sender of a change updates them too, but may
  // stop first or not reach the destination.
  Task<> update_standby_attributes_periodically() {
    if (round_ == 0 || !supports_feature(context_.destination_level, Feature::kStandbyUpdates))
      co_return;
    while (true) {
      const Result<bool> has_mappings =
          co_await update_standby_attributes(context_.source, context_.destination);
      if (has_mappings && !*has_mappings) co_return;
      co_await sleep_for(context_.clock, kReportInterval);
    }
  }

  // A slow copy would notice a rollback only at its next write.
  Task<> watch_destination() {
    while (true) {
      co_await sleep_for(context_.clock, kReportInterval);
      const auto listing = co_await context_.destination.send_query(make_list_moves_query());
      if (!listing && listing.error().code == ErrorCode::kDataLoss) {
        context_.copier.abort_copy(listing.error());
      }
    }
  }

  MoveContext context_;
  uint64_t round_ = 0;
  std::optional<uint64_t> started_round_;  // The last that the source has accepted from this mover.
  uint64_t previous_round_bytes_ = UINT64_MAX;
  std::optional<TimePoint> hold_time_;
  bool has_standby_mappings_ = false;
};

Task<Status> begin_export(MoveEndpoint& source, MoveCommand command, std::vector<NameList> pages,
                          std::optional<uint64_t> catalog_generation) {
  Status status;
  size_t sent_count = 0;
  for (; status && sent_count < pages.size(); ++sent_count) {
    *command.mutable_begin_export()->mutable_volume_names() = pages[sent_count];
    status = co_await source.execute_command(command, catalog_generation);
    catalog_generation.reset();  // The first page has begun the move.
  }
  if (!status && sent_count > 1) {
    // If this fails, the next mover cancels the incomplete move.
    command.mutable_cancel_export()->set_reason(status.error().message);
    std::ignore = co_await source.execute_command(command);
  }
  co_await source.close_session();
  co_return status;
}

// The destination can restart while the end of the move waits for a slow checkpoint.
Task<> resume_import_periodically(MoveContext& context) {
  while (true) {
    co_await sleep_for(context.clock, kReportInterval);
    const auto listing = co_await context.destination.send_query(make_list_moves_query());
    // The other task of this context reports a lasting error.
    if (listing) std::ignore = co_await resume_import(context, *listing);
  }
}

Task<Status> execute_once(MoveEndpoint endpoint, MoveCommand command,
                          std::optional<uint64_t> catalog_generation = std::nullopt) {
  const Status status = co_await endpoint.execute_command(std::move(command), catalog_generation);
  co_await endpoint.close_session();
  co_return status;
}

}  // namespace

proto::MoveQuery make_list_moves_query(uint64_t move_id) {
  proto::MoveQuery query;
  query.set_move_id(move_id);
  query.mutable_list_moves();
  return query;
}

Task<Result<Move>> begin_move(Runtime& runtime, MoveRequest request) {
  const std::string& destination_name = request.destination.get_pool().name;
  if (request.source.get_pool().name == destination_name) {
    co_return make_error(ErrorCode::kInvalidArgument, "the volumes are already in pool {}",
                         destination_name);
  }
  Move move{request.source, request.destination,
            request.id != 0 ? request.id : runtime.generate_random() | 1};
  const std::set names(request.volume_names.begin(), request.volume_names.end());
  MoveCommand command;
  MoveCommand::BeginExport& begin = *command.mutable_begin_export();
  *begin.mutable_destination() = make_pool_location(request.destination);
  begin.set_max_bytes_per_second(request.max_bytes_per_second);

  MoveEndpoint source(runtime, move.source, move.id);
  const auto listing = co_await source.get_client().query_move(make_list_moves_query());
  if (!listing) co_return forward_error(listing);
  for (const MoveExport& existing : listing->exports()) {
    if (existing.state() == MoveExport::COPYING &&
        std::ranges::equal(existing.volume_names(), names) &&
        existing.destination().pool_name() == destination_name) {
      move.id = existing.move_id();
      co_return move;
    }
  }
  Status status = check_pool_version(move.source, *listing);
  if (status) status = check_source_copier(move.source, *listing);
  if (!status) co_return forward_error(status);
  const auto warning = co_await check_groups_of_volumes(source.get_client(), names);
  if (!warning) co_return forward_error(warning);
  move.warning = *warning;
  if (const proto::Import* activation = find_activation(*listing, names)) {
    move.warning += (move.warning.empty() ? "" : "; ") + describe_wait(*activation);
  }
  const FeatureLevel level = get_feature_level(*listing);
  source.set_feature_level(level);
  begin.set_ignores_host_paths(request.ignores_host_paths && source.serves_stock_hosts());
  const auto pages = divide_names(names, move.source, level);
  if (!pages) co_return forward_error(pages);
  if (supports_feature(level, Feature::kPagedMoves))
    begin.set_volume_count(static_cast<uint32_t>(names.size()));
  const Task<Status> execution = begin_export(source, command, *pages, request.catalog_generation);
  status = co_await execution;
  if (!status) co_return forward_error(status);
  co_return move;
}

Task<Result<proto::MoveProgress>> run_move(Runtime& runtime, Move move) {
  Result<proto::MoveProgress> result;
  // The rollback of a pool fails its client for good, and so needs new ones.
  for (int attempt = 0; attempt < 2; ++attempt) {
    Mover mover(runtime, move);
    result = co_await mover.complete_move();
    co_await mover.close_sessions();
    if (result || result.error().code != ErrorCode::kDataLoss) break;
  }
  co_return result;
}

Task<Status> finish_move(Runtime& runtime, Move move, proto::MoveProgress progress) {
  MoveContext context(runtime, move);
  context.progress = std::move(progress);
  Status status;
  {
    const Task<> watcher = resume_import_periodically(context);
    status = co_await finish_export(context);
    if (status) status = co_await discard_import(context);
  }
  if (status) {
    // Until then, a rollback would leave the volumes suspended.
    const auto destination = co_await context.destination.read_checkpointed_state();
    if (!destination) status = forward_error(destination);
  }
  co_await context.close_sessions();
  co_return status;
}

Task<Status> end_orphaned_import(Runtime& runtime, Move move) {
  MoveEndpoint destination(runtime, move.destination, move.id);
  const Status status = co_await close_import(destination, move.is_destination_abandoned);
  co_await destination.close_session();
  co_return status;
}

Task<Status> cancel_move(Runtime& runtime, const Move& move, std::string reason) {
  MoveCommand command;
  command.mutable_cancel_export()->set_reason(std::move(reason));
  return execute_once(MoveEndpoint(runtime, move.source, move.id), command);
}

Task<Status> force_revert(Runtime& runtime, const Move& move, std::string reason,
                          std::optional<uint64_t> catalog_generation) {
  MoveCommand command;
  command.mutable_revert_export()->set_reason(std::move(reason));
  return execute_once(MoveEndpoint(runtime, move.source, move.id), command, catalog_generation);
}

}  // namespace pairstore
