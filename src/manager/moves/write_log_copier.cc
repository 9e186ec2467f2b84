#include "manager/moves/write_log_copier.h"

#include "base/test_hooks.h"
#include "manager/moves/allocation.h"

namespace pairstore {
namespace {

// The duration of such a pass is only that of its round trips.
constexpr uint64_t kFinalPassBytes = kMiB;

}  // namespace

Task<Status> WriteLogCopier::catch_up(Duration final_pass_duration) {
  for (uint64_t previous_bytes = UINT64_MAX;;) {
    const TimePoint start_time = context_.clock.get_time();
    const Result<uint64_t> copied_bytes = co_await copy_logged_writes();
    if (!copied_bytes) co_return forward_error(copied_bytes);
    const Duration duration = context_.clock.get_time() - start_time;
    if (duration <= final_pass_duration || *copied_bytes <= kFinalPassBytes) co_return Status();
    if (!is_converging(std::exchange(previous_bytes, *copied_bytes), *copied_bytes)) {
      record_probe("move.hosts_slowed");
      context_.slow_hosts(*copied_bytes, duration);
      const auto report = co_await context_.report_progress();
      if (!report) co_return forward_error(report);
    }
  }
}

Task<Result<uint64_t>> WriteLogCopier::copy_logged_writes(Duration hold_duration) {
  Status status = co_await read_write_log(hold_duration);
  if (!status) co_return forward_error(status);
  auto changes_by_volume = std::exchange(uncopied_changes_, {});
  uint64_t written_bytes = 0;
  for (auto& entry : changes_by_volume) {
    ChangeSet& changes = entry.second;
    // The sets do not keep the order of the log, so a written range may be a hole by now.
    if (changes.zeroed_ranges.get_total_length() > 0) {
      Result<ChangeSet> allocation = co_await split_by_allocation(
          context_.clock, context_.source.get_client(), entry.first, changes.written_ranges);
      if (!allocation) co_return forward_error(allocation);
      changes.zeroed_ranges.add_set(allocation->zeroed_ranges);
      changes.written_ranges = std::move(allocation->written_ranges);
    }
    written_bytes += changes.written_ranges.get_total_length();
  }
  context_.progress.set_total_bytes(context_.progress.total_bytes() + written_bytes);
  for (const auto& entry : changes_by_volume) {
    co_await context_.copier.submit_changes(entry.first, images_.at(entry.first).volume_id(),
                                            entry.second);
  }
  record_probe("move.logged_writes_submitted");
  status = co_await context_.copier.wait_for_jobs();
  if (!status) co_return forward_error(status);
  co_return written_bytes;
}

Task<Status> WriteLogCopier::copy_snapshot_changes() {
  // The last pass may have copied writes that were logged after it had read the log.
  const Status status = co_await read_write_log({});
  if (!status) co_return status;
  co_return co_await snapshots_.apply_changes(uncopied_changes_);
}

Task<Status> WriteLogCopier::read_write_log(Duration hold_duration) {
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
      uncopied_changes_[changes.volume_id()].add_changes(changes);
    }
    if (Status status = snapshots_.record_page(*result); !status) co_return status;
    log_position_ = result->next_position();
    has_more = result->has_more();
  }
  co_return Status();
}

}  // namespace pairstore
