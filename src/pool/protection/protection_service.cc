#include "pool/protection/protection_service.h"

#include "config/units.h"
#include "pool/protection/catalog_admission.h"

namespace pairstore {
namespace {

using Deadlines = ProtectionIndex::Deadlines;

constexpr Duration kDeadlinePollInterval = std::chrono::milliseconds(250);
// A takeover loses the running time since the last record. So one is journaled after this share of
// the time until the next deadline, within these bounds.
constexpr uint64_t kSaveIntervalDivisor = 8;
constexpr uint64_t kMinSaveIntervalMilliseconds = 1000;
constexpr uint64_t kMaxSaveIntervalMilliseconds = 60'000;

std::vector<VolumeId> list_passed_deadlines(const Deadlines& deadlines,
                                            const proto::PoolTime& now) {
  std::vector<VolumeId> volume_ids;
  for (const auto& [key, unix_milliseconds] : deadlines) {
    if (key.first > now.running_milliseconds() || volume_ids.size() == kMaxDeletionsPerCommand) {
      break;
    }
    if (unix_milliseconds <= now.unix_milliseconds()) volume_ids.push_back(key.second);
  }
  return volume_ids;
}

bool is_time_save_due(const Deadlines& deadlines, const proto::PoolTime& journaled_time,
                      const proto::PoolTime& now) {
  const uint64_t journaled = journaled_time.running_milliseconds();
  const auto next = deadlines.upper_bound({journaled, UINT32_MAX});
  return next != deadlines.end() &&
         now.running_milliseconds() - journaled >=
             std::clamp((next->first.first - journaled) / kSaveIntervalDivisor,
                        kMinSaveIntervalMilliseconds, kMaxSaveIntervalMilliseconds);
}

// The commands of hosts' sessions are frequent, and need no time.
bool needs_pool_time(const PoolState& state, const proto::JournalCommand& command) {
  const proto::Command& host_command = command.host_command();
  return !command.has_host_command() || state.is_volume_operation(host_command) ||
         host_command.has_create_volume() || host_command.has_protection();
}

}  // namespace

ProtectionService::ProtectionService(Dependencies dependencies)
    : pool_(std::move(dependencies)),
      catalog_(pool_.state.get_catalog()),
      clock_(pool_.clock, catalog_.get_pool_time()),
      schedules_(pool_.clock, pool_.state,
                 std::bind_front(&ProtectionService::try_execute_command, this), pool_.logger),
      replications_(pool_.clock, pool_.state, pool_.logger.make_event_logger("replication")),
      timer_(pool_.clock.create_timer([this] { handle_tick(); })) {
  watch_deadlines();
}

Status ProtectionService::check_command(const proto::Command& command) const {
  if (command.create_snapshot().has_scheduled_run() ||
      command.delete_volume().retention_milliseconds() != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "only the pool's owner sets scheduled_run and retention_milliseconds");
  }
  // The repetition of a command succeeds without effect.
  if (command.request_digest() != 0 &&
      pool_.state.get_applied_requests().contains_digest(command.request_digest())) {
    return {};
  }
  if (Status status = check_catalog_command(pool_.state, command); !status) return status;
  if (command.has_restore_snapshot()) return catalog_.check_origins(command.restore_snapshot());
  const proto::ProtectionCommand& protection = command.protection();
  if (const Volume* volume = catalog_.find_undeleted_volume(command);
      volume != nullptr && volume->uuid() != protection.undelete_volume().uuid() &&
      !pool_.writer.has_feature(Feature::kStrictCatalog)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "an earlier deleted volume has the same UUID; purge that, or upgrade both "
                      "controllers of the pool");
  }
  if (protection.has_lock_snapshots() && protection.lock_snapshots().lock_seconds() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "a lock needs a duration of at least 1s");
  }
  return check_lock_duration(std::max({command.create_snapshot().lock_seconds(),
                                       protection.lock_snapshots().lock_seconds(),
                                       protection.create_schedule().schedule().lock_seconds()}));
}

Status ProtectionService::check_lock_duration(uint64_t lock_seconds) const {
  const Duration max_lock = pool_.settings.max_lock;
  if (std::cmp_less_equal(lock_seconds, max_lock / std::chrono::seconds(1))) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a lock of {} s exceeds the maximum of {}; use a shorter lock, or raise "
                    "protection.max_lock on the controllers",
                    lock_seconds, format_duration(max_lock));
}

void ProtectionService::stamp_command(proto::JournalCommand& command) const {
  if (!catalog_.is_strict() && pool_.writer.has_feature(Feature::kStrictCatalog)) {
    command.set_begins_strict_catalog(true);
  }
  if (!pool_.writer.has_feature(Feature::kProtection) || !needs_pool_time(pool_.state, command)) {
    return;
  }
  *command.mutable_pool_time() = clock_.get_pool_time();
  // In a full file system, the deletion gets the shelves' spare space, so it must free its own.
  if (command.host_command().delete_volume().is_retained() && !pool_.purger.is_file_system_full()) {
    command.mutable_host_command()->mutable_delete_volume()->set_retention_milliseconds(
        pool_.settings.deleted_volume_retention / std::chrono::milliseconds(1));
  }
}

void ProtectionService::record_command(const proto::Command& command) {
  const proto::ProtectionCommand& protection = command.protection();
  if (protection.has_undelete_volume()) {
    pool_.logger.log_info("volume {} was undeleted", protection.undelete_volume().name());
  }
  if (protection.has_replication()) {
    replications_.record_command(protection.replication());
  } else if (command.has_protection() || command.has_move()) {
    schedules_.handle_schedule_change();
  }
  watch_deadlines();
}

proto::ProtectionStatus ProtectionService::describe_protection() const {
  const ProtectionIndex& index = catalog_.get_protection_index();
  proto::ProtectionStatus status;
  status.set_deleted_volume_count(index.get_deleted_ids().size());
  status.set_locked_snapshot_count(index.get_lock_ends().size());
  status.set_early_purge_count(pool_.purger.get_early_purge_count());
  schedules_.describe_schedules(status);
  replications_.describe_replications(status);
  return status;
}

Result<AdmissionResult> ProtectionService::try_execute_command(FlowId flow_id,
                                                               proto::JournalCommand command) {
  const proto::Command& host_command = command.host_command();
  const auto can_append = [&] {
    return !pool_.is_paused() && pool_.writer.has_space(2 * command.ByteSizeLong()) &&
           pool_.writer.has_generation_for(host_command);
  };
  if (!can_append()) return AdmissionResult::kFlowMustWait;
  if (const Status status = check_catalog_command(pool_.state, host_command); !status) {
    return forward_error(status);
  }
  Result<AdmissionResult> admission = pool_.space.try_admit_command(flow_id, host_command);
  if (admission != AdmissionResult::kAdmitted) return admission;
  if (!try_purge_for_entries(host_command) || !can_append()) return AdmissionResult::kFlowMustWait;
  stamp_command(command);
  if (const Status status = pool_.writer.append_command({}, command); !status) {
    return forward_error(status);
  }
  pool_.exports.record_command(host_command, /*client_id=*/0);
  pool_.space.record_command(host_command);
  watch_deadlines();
  return AdmissionResult::kAdmitted;
}

void ProtectionService::watch_deadlines() {
  const ProtectionIndex& index = catalog_.get_protection_index();
  if (timer_->is_pending() || (index.get_lock_ends().empty() && index.get_deleted_ids().empty())) {
    return;
  }
  timer_->start(kDeadlinePollInterval);
}

void ProtectionService::handle_tick() {
  watch_deadlines();
  if (pool_.is_paused()) return;
  const ProtectionIndex& index = catalog_.get_protection_index();
  const proto::PoolTime now = clock_.get_pool_time();
  const std::vector<VolumeId> unlocked_ids = list_passed_deadlines(index.get_lock_ends(), now);
  if (!unlocked_ids.empty() ||
      is_time_save_due(index.get_lock_ends(), catalog_.get_pool_time(), now) ||
      is_time_save_due(index.get_deletion_expiries(), catalog_.get_pool_time(), now)) {
    proto::JournalCommand command;
    command.mutable_lock_expiry()->mutable_snapshot_ids()->Add(unlocked_ids.begin(),
                                                               unlocked_ids.end());
    std::ignore = try_execute_command({0, 0}, std::move(command));  // The next tick repeats it.
  }
  const size_t deleted_count = index.get_deleted_ids().size();
  if (const auto expired_ids = list_passed_deadlines(index.get_deletion_expiries(), now);
      !expired_ids.empty()) {
    pool_.purger.try_purge_expired(expired_ids);
  }
  pool_.purger.try_purge_excess_metadata();
  pool_.purger.try_purge_for_file_system();
  if (index.get_deleted_ids().size() != deleted_count) pool_.space.update_promises();
}

}  // namespace pairstore
