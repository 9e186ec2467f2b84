#include "manager/moves/cutover.h"

#include "base/test_hooks.h"
#include "manager/moves/concurrency.h"

namespace pairstore {
namespace {

// Leaves time for the hosts to reach the destination within a pause of 250 ms.
constexpr Duration kHoldDuration = std::chrono::milliseconds(150);
// After this many expired holds the pools are too slow for that pause, and each hold is longer.
constexpr int kShortHoldCount = 8;
// After this many, each one halves the hosts' write rate, so that less is left for the next.
constexpr int kUnlimitedHoldCount = 4;
// After this many have expired only because of a COMPARE AND WRITE, the move fails.
constexpr int kMaxComparisonHoldCount = 4;
// An idle NVMe host acknowledges one only with its next keep-alive.
constexpr Duration kDelayAfterComparisonHold = std::chrono::seconds(4);
// Covers the period of a VMFS heartbeat, whose next command acknowledges the previous one.
constexpr Duration kAcknowledgementTimeout = std::chrono::seconds(5);
constexpr Duration kAcknowledgementPollInterval = std::chrono::milliseconds(50);
// From the last poll. It lasts through the next pass and hold.
constexpr uint32_t kComparisonHoldMilliseconds = 2000;
constexpr uint64_t kFirstWriteLimit = 4 * kMiB;  // In bytes per second.
constexpr Duration kDelayAfterExpiredHold = std::chrono::milliseconds(500);
// A hold follows a pass that is this short.
constexpr Duration kFinalPassDuration = kHoldDuration / 5;
constexpr Duration kPathPollInterval = std::chrono::milliseconds(250);
// Keeps a command below kMaxCommandSize.
constexpr int kMaxIdsPerCommand = 1000;

}  // namespace

Task<Status> Cutover::catch_up_and_commit() {
  Status preparation = co_await add_destination_ids();
  if (preparation) preparation = co_await prepare_pools();
  if (!preparation) co_return preparation;
  int comparison_hold_count = 0;
  for (int expired_count = 0;; ++expired_count) {
    const Status status = co_await catch_up_and_wait_for_paths();
    if (!status) co_return status;
    const Duration hold_duration = kHoldDuration * std::max(1, expired_count + 2 - kShortHoldCount);
    Status comparison_status;
    const Result<bool> is_committed = co_await hold_and_commit(hold_duration, comparison_status);
    if (!is_committed) co_return forward_error(is_committed);
    if (*is_committed) co_return Status();
    if (!comparison_status) {
      if (++comparison_hold_count == kMaxComparisonHoldCount) co_return comparison_status;
      const Result<bool> is_acknowledged =
          co_await wait_for_acknowledgements(comparison_hold_count);
      if (!is_acknowledged) co_return forward_error(is_acknowledged);
      if (*is_acknowledged) continue;
    }
    record_probe("move.hold_expired");
    if (expired_count >= kUnlimitedHoldCount) context_.lower_write_limit(kFirstWriteLimit);
    co_await sleep_for(context_.clock, kDelayAfterExpiredHold);
  }
}

Task<Status> Cutover::catch_up_and_wait_for_paths() {
  while (true) {
    Status status = co_await paths_.read_source_hosts();
    if (status) status = co_await log_copier_.catch_up(kFinalPassDuration);
    if (status && log_copier_.has_snapshot_changes()) {
      status = co_await copy_snapshot_changes();
      if (status) status = co_await log_copier_.catch_up(kFinalPassDuration);
    }
    if (!status) co_return status;
    const Result<bool> is_ready = co_await paths_.check_destination();
    if (!is_ready) co_return forward_error(is_ready);
    if (*is_ready) co_return Status();
    // The wait has no bound. The next pass limits the hosts again if it needs to.
    context_.progress.set_write_bytes_per_second(0);
    co_await sleep_for(context_.clock, kPathPollInterval);
  }
}

Task<Result<bool>> Cutover::wait_for_acknowledgements(int attempt_count) {
  // Most hosts acknowledge without a delay of their requests, so the first wait has none.
  if (attempt_count == 1 || !supports_feature(context_.source_level, Feature::kComparisonHolds)) {
    co_await sleep_for(context_.clock, kDelayAfterComparisonHold);
    co_return false;
  }
  const TimePoint deadline = context_.clock.get_time() + kAcknowledgementTimeout;
  while (true) {
    const bool is_expired = context_.clock.get_time() >= deadline;
    proto::MoveQuery query;
    query.set_comparison_hold_milliseconds(is_expired ? 0 : kComparisonHoldMilliseconds);
    const auto result = co_await context_.source.send_query(query);
    if (!result) co_return forward_error(result);
    if (is_expired || !result->has_more()) co_return !is_expired;
    co_await sleep_for(context_.clock, kAcknowledgementPollInterval);
  }
}

Task<Status> Cutover::prepare_pools() {
  const auto destination = co_await context_.destination.read_checkpointed_state();
  if (!destination) co_return forward_error(destination);
  proto::MoveCommand command;
  command.mutable_prepare_export();
  const Status status = co_await context_.source.execute_command(command);
  if (!status || is_mutation_enabled("move-prepare-checkpoint")) co_return status;
  record_probe("move.prepared");
  const auto source = co_await context_.source.read_checkpointed_state();
  co_return source ? Status() : forward_error(source);
}

Task<Status> Cutover::add_destination_ids() {
  std::vector<proto::MoveCommand> commands;
  commit_.Clear();
  for (const auto& [item_id, image] : images_) {
    if (image.item().kind() == proto::MoveItem::TEMPORARY_SNAPSHOT) continue;
    if (!supports_feature(context_.source_level, Feature::kPagedMoves)) {
      commit_.add_destination_ids(image.volume_id());
      continue;
    }
    commit_.set_item_count(commit_.item_count() + 1);
    if (!added_item_ids_.insert(item_id).second) continue;
    if (commands.empty() ||
        commands.back().add_destination_ids().source_ids_size() == kMaxIdsPerCommand) {
      commands.emplace_back();
    }
    commands.back().mutable_add_destination_ids()->add_source_ids(item_id);
    commands.back().mutable_add_destination_ids()->add_destination_ids(image.volume_id());
  }
  const size_t count = commands.size();
  return run_concurrently(count, [this, commands = std::move(commands)](size_t index) {
    return context_.source.execute_command(commands[index]);
  });
}

Task<Status> Cutover::copy_snapshot_changes() {
  const Status status = co_await log_copier_.copy_snapshot_changes();
  if (!status) co_return status;
  co_return co_await add_destination_ids();
}

Task<Result<bool>> Cutover::hold_and_commit(Duration hold_duration, Status& comparison_status) {
  const auto listing = co_await context_.destination.send_query(make_list_moves_query());
  if (!listing) co_return forward_error(listing);

  record_probe("move.hold_requested");
  hold_time_ = context_.clock.get_time();
  const TimePoint deadline = hold_time_ + hold_duration;
  // Writes that were waiting for journal space can still be applied after the hold has started.
  while (context_.clock.get_time() < deadline) {
    const auto copied_bytes =
        co_await log_copier_.copy_logged_writes(std::exchange(hold_duration, {}));
    if (!copied_bytes) co_return forward_error(copied_bytes);
    if (log_copier_.has_snapshot_changes()) {
      const Status status = co_await copy_snapshot_changes();
      if (!status) co_return forward_error(status);
      continue;
    }
    record_probe("move.commit_requested");
    proto::MoveCommand command;
    proto::MoveCommand::CommitExport& commit = *command.mutable_commit_export() = commit_;
    commit.set_destination_client_id(listing->last_client_id());
    commit.set_log_position(log_copier_.get_log_position());
    commit.set_host_digest(paths_.get_host_digest());
    // Also without standby mappings: a host that was unmapped may be mapped again, and retry.
    commit.set_awaits_comparisons(context_.source.serves_stock_hosts());
    const Status status = co_await context_.source.execute_command(command);
    if (status) co_return true;
    const bool has_comparison = status.error().code == ErrorCode::kAlreadyExists;
    if (!has_comparison && status.error().code != ErrorCode::kFailedPrecondition) {
      co_return forward_error(status);
    }
    comparison_status = has_comparison ? status : Status();
  }
  co_return false;
}

}  // namespace pairstore
