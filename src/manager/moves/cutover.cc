#include "manager/moves/cutover.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Leaves time for the hosts to reach the destination within a pause of 250 ms.
constexpr Duration kHoldDuration = std::chrono::milliseconds(150);
// After this many expired holds the pools are too slow for that pause, and each hold is longer.
constexpr int kShortHoldCount = 8;
constexpr Duration kDelayAfterExpiredHold = std::chrono::milliseconds(500);
// A hold follows a pass that is this short, or whose duration is only that of its round trips.
constexpr Duration kFinalPassDuration = kHoldDuration / 5;
constexpr uint64_t kFinalPassBytes = kMiB;

}  // namespace

Task<Status> Cutover::catch_up_and_commit() {
  const Status preparation = co_await prepare_pools();
  if (!preparation) co_return preparation;
  for (int expired_count = 0;; ++expired_count) {
    const Status status = co_await catch_up();
    if (!status) co_return status;
    const Duration hold_duration = kHoldDuration * std::max(1, expired_count + 2 - kShortHoldCount);
    const Result<bool> is_committed = co_await hold_and_commit(hold_duration);
    if (!is_committed) co_return forward_error(is_committed);
    if (*is_committed) co_return Status();
    record_probe("move.hold_expired");
    co_await sleep_for(context_.clock, kDelayAfterExpiredHold);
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

Task<Status> Cutover::catch_up() {
  for (uint64_t previous_bytes = UINT64_MAX;;) {
    const TimePoint start_time = context_.clock.get_time();
    const Result<uint64_t> copied_bytes = co_await copy_logged_writes();
    if (!copied_bytes) co_return forward_error(copied_bytes);
    const Duration duration = context_.clock.get_time() - start_time;
    if (duration <= kFinalPassDuration || *copied_bytes <= kFinalPassBytes) co_return Status();
    if (!is_converging(std::exchange(previous_bytes, *copied_bytes), *copied_bytes)) {
      record_probe("move.hosts_slowed");
      context_.slow_hosts(*copied_bytes, duration);
      const auto report = co_await context_.report_progress();
      if (!report) co_return forward_error(report);
    }
  }
}

Task<Result<bool>> Cutover::hold_and_commit(Duration hold_duration) {
  const auto listing = co_await context_.destination.send_query(make_list_moves_query());
  if (!listing) co_return forward_error(listing);
  proto::MoveCommand command;
  proto::MoveCommand::CommitExport& commit = *command.mutable_commit_export();
  commit.set_destination_client_id(listing->last_client_id());
  for (const auto& [item_id, image] : images_) {
    if (image.item().kind() != proto::MoveItem::TEMPORARY_SNAPSHOT) {
      commit.add_destination_ids(image.volume_id());
    }
  }

  record_probe("move.hold_requested");
  hold_time_ = context_.clock.get_time();
  const TimePoint deadline = hold_time_ + hold_duration;
  // Writes that were waiting for journal space can still be applied after the hold has started.
  while (context_.clock.get_time() < deadline) {
    const auto copied_bytes = co_await copy_logged_writes(std::exchange(hold_duration, {}));
    if (!copied_bytes) co_return forward_error(copied_bytes);
    record_probe("move.commit_requested");
    commit.set_log_position(log_position_);
    const Status status = co_await context_.source.execute_command(command);
    if (status) co_return true;
    if (status.error().code != ErrorCode::kFailedPrecondition) co_return forward_error(status);
  }
  co_return false;
}

Task<Result<uint64_t>> Cutover::copy_logged_writes(Duration hold_duration) {
  const auto changes_by_volume = co_await read_write_log(hold_duration);
  if (!changes_by_volume) co_return forward_error(changes_by_volume);
  uint64_t written_bytes = 0;
  for (const auto& [volume_id, changes] : *changes_by_volume) {
    written_bytes += changes.written_ranges.get_total_length();
  }
  context_.progress.set_total_bytes(context_.progress.copied_bytes() + written_bytes);
  for (const auto& entry : *changes_by_volume) {
    co_await context_.copier.submit_changes(entry.first, images_.at(entry.first).volume_id(),
                                            entry.second);
  }
  record_probe("move.logged_writes_submitted");
  const Status status = co_await context_.copier.wait_for_requests();
  if (!status) co_return forward_error(status);
  co_return written_bytes;
}

Task<Result<std::map<VolumeId, ChangeSet>>> Cutover::read_write_log(Duration hold_duration) {
  std::map<VolumeId, ChangeSet> changes_by_volume;
  for (bool has_more = true; has_more;) {
    proto::MoveQuery query;
    query.mutable_read_write_log()->set_position(log_position_);
    query.mutable_read_write_log()->set_hold_milliseconds(
        static_cast<uint32_t>(std::exchange(hold_duration, {}) / std::chrono::milliseconds(1)));
    const auto result = co_await context_.source.send_query(query);
    if (!result) co_return forward_error(result);
    if (result->log_state() != proto::MoveQueryResult::VALID) {
      record_probe("move.log_lost");
      has_log_overflowed_ = result->log_state() == proto::MoveQueryResult::OVERFLOWED;
      co_return make_error(ErrorCode::kNotFound, "the source no longer has the write log");
    }
    for (const proto::VolumeChanges& changes : result->changes()) {
      if (!images_.contains(changes.volume_id())) {
        co_return make_error(ErrorCode::kProtocolError, "the write log has unknown volume ID {}",
                             changes.volume_id());
      }
      changes_by_volume[changes.volume_id()].add_changes(changes);
    }
    log_position_ = result->next_position();
    has_more = result->has_more();
  }
  co_return changes_by_volume;
}

}  // namespace pairstore
