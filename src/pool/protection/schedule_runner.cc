#include "pool/protection/schedule_runner.h"

#include <ranges>

#include "pool/protection/volume_sets.h"
#include "protocol/host_rules.h"
#include "protocol/protection_rules.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kSchedulePollInterval = std::chrono::milliseconds(100);
constexpr Duration kFailedRunRetryDelay = std::chrono::seconds(5);
constexpr Duration kMaxRunDelay = std::chrono::minutes(1);
// A last run that is further in the future was taken under a wrong clock. A nearer one may be from
// a partner whose clock is slightly ahead, and its period must not run again.
constexpr int64_t kMaxClockSkewSeconds = 300;
// In visited catalog entries, about 0.5 ms.
constexpr size_t kWorkPerStep = 4096;
constexpr size_t kWorkPerChangedSnapshot = 64;
constexpr size_t kMaxReportedScheduleCount = 8;

int64_t get_period_start(const proto::SnapshotSchedule& schedule, int64_t unix_seconds) {
  return unix_seconds - (unix_seconds % static_cast<int64_t>(schedule.interval_seconds()));
}

bool is_run_due(const proto::SnapshotSchedule& schedule, int64_t unix_seconds) {
  return get_period_start(schedule, unix_seconds) > schedule.last_period_start() ||
         schedule.last_period_start() > unix_seconds + kMaxClockSkewSeconds;
}

// What the snapshots that already have a run's name provide. They have arrived with a move, are
// from an earlier schedule of that name, which may have had other volumes or no lock, or were taken
// before the clock was set back.
enum class EarlierRun : uint8_t { kNone, kIncomplete, kComplete };

EarlierRun find_earlier_run(const VolumeCatalog& catalog, const proto::SnapshotSchedule& schedule,
                            const proto::Command::SnapshotSet& run) {
  const Volume* first = nullptr;
  bool is_complete = true;
  for (const std::string& name : run.volume_names()) {
    const Volume* snapshot = catalog.find_by_name(make_snapshot_name(name, run.name()));
    if (snapshot == nullptr || snapshot->protection().run_number() == 0) {
      is_complete = false;
      continue;
    }
    const bool is_same_point =
        first == nullptr || (snapshot->snapshot_group_size() > 1 &&
                             snapshot->snapshot_group_id() == first->snapshot_group_id());
    const bool lacks_lock = schedule.lock_seconds() > 0 && schedule.last_period_start() == 0 &&
                            !snapshot->protection().has_lock_end();
    const bool is_latest = snapshot->protection().run_number() + 1 >= run.scheduled_run().number();
    if (!is_same_point || !is_latest || lacks_lock ||
        !is_snapshot_of(*snapshot, *catalog.find_by_name(name))) {
      is_complete = false;
    }
    if (first == nullptr) first = snapshot;
  }
  if (first == nullptr) return EarlierRun::kNone;
  return is_complete ? EarlierRun::kComplete : EarlierRun::kIncomplete;
}

}  // namespace

ScheduleRunner::ScheduleRunner(Clock& clock, const PoolState& state, Execute execute, Logger logger)
    : clock_(clock),
      catalog_(state.get_catalog()),
      access_(state.get_access()),
      execute_(std::move(execute)),
      logger_(std::move(logger)) {
  handle_schedule_change();
}

void ScheduleRunner::handle_schedule_change() {
  next_pass_unix_seconds_ = INT64_MIN;
  if (!task_.is_running() && !catalog_.get_protection_index().get_schedules().empty()) {
    task_ = run_schedules();
  }
}

void ScheduleRunner::describe_schedules(proto::ProtectionStatus& status) const {
  const auto& schedules = catalog_.get_protection_index().get_schedules();
  status.set_schedule_count(schedules.size());
  status.set_missed_run_count(missed_run_count_);
  for (const auto& [name, progress] : progress_) {
    if (!progress.overdue_time || *progress.overdue_time > clock_.get_time() ||
        !schedules.contains(name)) {
      continue;
    }
    status.set_overdue_schedule_count(status.overdue_schedule_count() + 1);
    if (status.overdue_schedule_count() > kMaxReportedScheduleCount) continue;
    proto::ProtectionStatus::OverdueSchedule& entry = *status.add_overdue_schedules();
    entry.set_name(name);
    entry.set_reason(progress.obstacle.empty() ? "it waits for a checkpoint" : progress.obstacle);
  }
}

Task<> ScheduleRunner::run_schedules() {
  const auto& schedules = catalog_.get_protection_index().get_schedules();
  for (int64_t pass_unix_seconds = INT64_MIN; !schedules.empty();) {
    co_await sleep_for(clock_, kSchedulePollInterval);
    const int64_t unix_seconds = get_unix_seconds();
    if (unix_seconds < next_pass_unix_seconds_ && unix_seconds >= pass_unix_seconds) continue;
    pass_unix_seconds = unix_seconds;
    next_pass_unix_seconds_ = INT64_MAX;
    work_count_ = 0;
    std::erase_if(progress_, [&](const auto& entry) { return !schedules.contains(entry.first); });
    // The schedules can change at each co_await.
    for (auto entry = schedules.begin(); entry != schedules.end();) {
      const std::string name = entry->first;
      co_await serve_schedule(name);
      entry = schedules.upper_bound(name);
    }
  }
  progress_.clear();
}

Task<> ScheduleRunner::serve_schedule(std::string name) {
  co_await charge_work(catalog_.get_protection_index().get_schedules().at(name).size());
  const std::optional<proto::SnapshotSchedule> schedule = read_schedule(name);
  if (!schedule) co_return;
  Progress& progress = progress_[name];
  const int64_t unix_seconds = get_unix_seconds();
  const int64_t period_start = get_period_start(*schedule, unix_seconds);
  const Duration interval = std::chrono::seconds(schedule->interval_seconds());
  if (!is_run_due(*schedule, unix_seconds)) {
    progress = {.needs_pruning = progress.needs_pruning};
  } else if (clock_.get_time() >= progress.retry_time) {
    if (!progress.overdue_time) {
      progress.overdue_time = clock_.get_time() + std::min(interval, kMaxRunDelay);
    }
    const Result<AdmissionResult> result = co_await take_snapshots(*schedule, period_start);
    if (result == AdmissionResult::kAdmitted) {
      progress = {};
    } else if (!result) {
      progress.needs_pruning = true;  // Snapshots whose locks have ended may be the obstacle.
      progress.retry_time = clock_.get_time() + std::min(interval, kFailedRunRetryDelay);
      if (std::exchange(progress.obstacle, result.error().message).empty()) {
        logger_.log_error("schedule {} cannot take its snapshots: {}", name, progress.obstacle);
      }
    }
  }
  if (progress.needs_pruning) {
    // After an error, the next run tries again.
    const Result<AdmissionResult> result = co_await prune_snapshots(*schedule);
    progress.needs_pruning = result && *result != AdmissionResult::kAdmitted;
  }
  const bool is_unfinished = progress.overdue_time || progress.needs_pruning;
  next_pass_unix_seconds_ =
      std::min(next_pass_unix_seconds_,
               is_unfinished ? INT64_MIN
                             : period_start + static_cast<int64_t>(schedule->interval_seconds()));
}

Task<Result<AdmissionResult>> ScheduleRunner::take_snapshots(proto::SnapshotSchedule schedule,
                                                             int64_t period_start) {
  const SnapshotsByVolume existing = co_await list_snapshots(schedule.name());
  proto::ScheduledRun run;
  run.set_schedule_name(schedule.name());
  run.set_period_start(period_start);
  run.set_number(1);
  // After a move, the snapshots can be newer than last_period_start.
  int64_t previous_start = schedule.last_period_start();
  for (const auto& snapshots : existing) {
    if (snapshots.empty()) continue;
    run.set_number(std::max(run.number(), snapshots.front().run_number + 1));
    previous_start =
        std::max(previous_start, get_period_start(schedule, snapshots.front().unix_seconds));
  }

  // A command may have replaced the schedule during the listing.
  if (read_schedule(schedule.name()).value_or(proto::SnapshotSchedule()).SerializeAsString() !=
      schedule.SerializeAsString()) {
    co_return AdmissionResult::kFlowMustWait;
  }
  const VolumeIdSet volume_ids =
      catalog_.get_protection_index().get_schedules().at(schedule.name());
  proto::JournalCommand command;
  proto::Command::SnapshotSet& snapshots =
      *command.mutable_host_command()->mutable_create_snapshot();
  snapshots.set_name(make_scheduled_snapshot_name(schedule.name(), period_start));
  snapshots.set_unix_time(get_unix_seconds());
  snapshots.set_lock_seconds(schedule.lock_seconds());
  *snapshots.mutable_scheduled_run() = run;
  for (const VolumeId volume_id : volume_ids) {
    snapshots.add_volume_names(catalog_.find_by_id(volume_id)->name());
  }
  const EarlierRun earlier_run = find_earlier_run(catalog_, schedule, snapshots);
  if (earlier_run == EarlierRun::kComplete) {
    *command.mutable_completed_run() = run;
  } else if (earlier_run == EarlierRun::kIncomplete) {
    const int64_t period_end = period_start + static_cast<int64_t>(schedule.interval_seconds());
    snapshots.set_name(make_scheduled_snapshot_name(
        schedule.name(), std::clamp(snapshots.unix_time(), period_start, period_end - 1)));
    if (find_earlier_run(catalog_, schedule, snapshots) != EarlierRun::kNone) {
      co_return AdmissionResult::kFlowMustWait;  // The next second gives another name.
    }
  }
  const Result<AdmissionResult> result = execute_({*volume_ids.begin(), 0}, std::move(command));

  const int64_t missed_count =
      ((period_start - previous_start) / static_cast<int64_t>(schedule.interval_seconds())) - 1;
  if (result == AdmissionResult::kAdmitted && schedule.last_period_start() != 0 &&
      missed_count > 0) {
    missed_run_count_ += missed_count;
    logger_.log_warning("schedule {} missed {} runs after that of {}", schedule.name(),
                        missed_count, format_unix_seconds(previous_start));
  }
  co_await charge_work(volume_ids.size() * kWorkPerChangedSnapshot);
  co_return result;
}

Task<Result<AdmissionResult>> ScheduleRunner::prune_snapshots(proto::SnapshotSchedule schedule) {
  const SnapshotsByVolume existing = co_await list_snapshots(schedule.name());
  std::map<uint64_t, std::vector<VolumeId>> ids_by_run;
  for (const auto& snapshots : existing) {
    for (const ScheduledSnapshot& snapshot : snapshots | std::views::drop(schedule.keep_count())) {
      ids_by_run[snapshot.run_number].push_back(snapshot.id);
    }
  }
  for (const auto& [run_number, snapshot_ids] : ids_by_run) {
    const std::optional<proto::SnapshotSchedule> current = read_schedule(schedule.name());
    if (!current || current->keep_count() != schedule.keep_count()) break;
    std::map<std::string, proto::JournalCommand> commands;  // By snapshot name.
    for (const VolumeId snapshot_id : snapshot_ids) {
      const Volume* snapshot = catalog_.find_by_id(snapshot_id);
      if (snapshot == nullptr || snapshot->name().empty() || is_retained(*snapshot)) continue;
      const auto [volume_name, name] = split_snapshot_name(snapshot->name());
      auto& deletion = *commands[name].mutable_host_command()->mutable_delete_snapshot();
      deletion.set_name(name);
      deletion.add_volume_names(volume_name);
    }
    for (auto& [name, command] : commands) {
      const Result<AdmissionResult> result = execute_({0, 0}, std::move(command));
      if (result != AdmissionResult::kAdmitted) co_return result;
    }
    co_await charge_work(snapshot_ids.size() * (commands.empty() ? 1 : kWorkPerChangedSnapshot));
  }
  co_return AdmissionResult::kAdmitted;
}

Task<ScheduleRunner::SnapshotsByVolume> ScheduleRunner::list_snapshots(std::string schedule_name) {
  SnapshotsByVolume result;
  const VolumeIdSet volume_ids =
      get_members(catalog_.get_protection_index().get_schedules(), schedule_name);
  for (const VolumeId volume_id : volume_ids) {
    const Volume* volume = catalog_.find_by_id(volume_id);
    if (volume == nullptr) continue;
    const std::string prefix = make_snapshot_name(volume->name(), schedule_name) + '-';
    std::vector<ScheduledSnapshot>& snapshots = result.emplace_back();
    size_t visited_count = 1;
    for (auto entry = catalog_.get_volumes().lower_bound(prefix);
         entry != catalog_.get_volumes().end() && entry->first.starts_with(prefix);
         ++entry, ++visited_count) {
      const Volume& snapshot = entry->second;
      // The name of another schedule can start with this one's.
      if (entry->first.size() + 1 == prefix.size() + kPeriodSuffixLength &&
          snapshot.protection().run_number() != 0 && is_snapshot_of(snapshot, *volume)) {
        snapshots.push_back(
            {snapshot.protection().run_number(), snapshot.id(), snapshot.snapshot_unix_time()});
      }
    }
    std::ranges::stable_sort(snapshots, std::greater(), &ScheduledSnapshot::run_number);
    co_await charge_work(visited_count);
  }
  co_return result;
}

std::optional<proto::SnapshotSchedule> ScheduleRunner::read_schedule(
    const std::string& name) const {
  const auto& schedules = catalog_.get_protection_index().get_schedules();
  const auto members = schedules.find(name);
  if (members == schedules.end()) return std::nullopt;
  std::optional<proto::SnapshotSchedule> merged;
  for (const VolumeId volume_id : members->second) {
    const auto* schedule = find_schedule(catalog_.find_by_id(volume_id)->protection(), name);
    if (!merged) merged = *schedule;
    // The copies differ if a move of release 0.2.0 has merged two schedules.
    merged->set_keep_count(std::max(merged->keep_count(), schedule->keep_count()));
    merged->set_lock_seconds(std::max(merged->lock_seconds(), schedule->lock_seconds()));
    merged->set_last_period_start(
        std::max(merged->last_period_start(), schedule->last_period_start()));
  }
  return merged;
}

bool ScheduleRunner::is_retained(const Volume& snapshot) const {
  // The mapping of a token's host outlasts its attachment.
  const auto is_of_token = [](const proto::VolumeAccess::Mapping& mapping) {
    return mapping.host_name().starts_with(kTokenHostPrefix);
  };
  const proto::VolumeAccess access = access_.describe_volume(snapshot.id());
  return snapshot.protection().has_lock_end() ||
         !std::ranges::all_of(access.mappings(), is_of_token);
}

Task<> ScheduleRunner::charge_work(size_t entry_count) {
  work_count_ += entry_count;
  if (work_count_ < kWorkPerStep) co_return;
  work_count_ = 0;
  co_await sleep_for(clock_, std::chrono::milliseconds(1));
}

int64_t ScheduleRunner::get_unix_seconds() const {
  return std::max<int64_t>(clock_.get_unix_time() / std::chrono::seconds(1), 0);
}

}  // namespace pairstore
