// The Coordinator's steps of "Resizing the journal" in docs/takeover.md.
#include <absl/cleanup/cleanup.h>

#include "config/units.h"
#include "ha/coordinator.h"
#include "ha/journal_resize.h"

namespace pairstore {
namespace {

constexpr Duration kDrainPollInterval = std::chrono::milliseconds(5);

Status check_log_disk_sizes(const NodeContext& node, const ShelfStates& shelves) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::optional<proto::ShelfState>& state = shelves[index];
    if (!state || get_working_log_disk_id(*state) == 0) continue;
    const uint64_t size_bytes = state->disks(kLogDiskIndex).size_bytes();
    if (size_bytes >= node.journal_resize.capacity_bytes) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the log disk of {} has only {}; check journal_size in its cluster file and "
                      "its free space, and restart it",
                      node.shelves[index]->get_name(), format_size(size_bytes));
  }
  return {};
}

}  // namespace

Status Coordinator::check_journal_resize(uint64_t capacity_bytes) const {
  if (capacity_bytes != node_.journal_resize.capacity_bytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has started with another journal_size; copy the cluster file to its "
                      "machine",
                      node_.get_name());
  }
  if (!node_.journal_resize.allocation) return node_.journal_resize.allocation;
  if (!is_serving()) return {};
  if (Status status = check_feature_enabled(Feature::kJournalResize); !status) return status;
  if (const std::string obstacle = ownership_->get_checkpoint_obstacle(); !obstacle.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "the journal cannot be emptied: {}",
                      obstacle);
  }
  return check_log_disk_sizes(node_, ownership_->get_shelf_states());
}

Task<Status> Coordinator::resize_journal(const proto::AdminRequest::ResizeJournal& request) {
  const Status status = check_journal_resize(request.capacity_bytes());
  if (!status || request.is_check()) co_return status;
  const Epoch epoch = is_serving() ? ownership_->get_epoch() : 0;
  const auto is_serving_epoch = [this, epoch] {
    return is_serving() && ownership_->get_epoch() == epoch && !ownership_->get_end_cause();
  };
  const absl::Cleanup resume_writes = [&] {
    if (is_serving_epoch()) ownership_->get_server().set_writes_paused(false);
  };
  if (is_serving_epoch()) ownership_->get_server().set_writes_paused(true);
  while (is_serving_epoch() && !has_only_empty_records(replica_.get_ring())) {
    if (replica_.state.get_generations().back().has_records) {
      ownership_->get_server().request_checkpoint();
    }
    co_await sleep_for(node_.runtime, kDrainPollInterval);
  }
  if (!is_serving_epoch()) {
    co_return make_error(ErrorCode::kNotOwner, "{} does not serve the pool", node_.get_name());
  }
  sealing_takeover_ = {.reason = "the journal is resized",
                       .observed_epoch = epoch,
                       .resize_step = TakeoverRequest::ResizeStep::kSeal};
  ownership_->end_epoch({.code = ErrorCode::kNotOwner, .message = sealing_takeover_->reason});
  co_return Status();
}

}  // namespace pairstore
