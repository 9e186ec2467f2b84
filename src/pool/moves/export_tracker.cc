#include "pool/moves/export_tracker.h"

#include <absl/algorithm/container.h>

#include "base/test_hooks.h"
#include "pool/requests/query_page.h"

namespace pairstore {
namespace {

using proto::MoveItem;
using proto::MoveQueryResult;

constexpr size_t kMaxLogSize = size_t{512} * 1024;
constexpr size_t kMaxWritesPerReply = kMaxLogSize / 32;
constexpr Duration kMaxHoldDuration = std::chrono::seconds(2);
constexpr Duration kRateLimitDuration = std::chrono::seconds(2);

// They refuse only client IDs of this pool, and would count toward kMaxCommandSize.
void remove_lifted_fences(MoveItem& item) {
  if (!item.has_access()) return;
  auto& fences = *item.mutable_access()->mutable_fences();
  fences.erase(std::remove_if(fences.begin(), fences.end(),
                              [](const auto& fence) { return fence.is_lifted(); }),
               fences.end());
}

// For a round that does not carry the volumes' VolumeProtection.
Status check_no_labels(const ExportTable& exports, uint64_t move_id) {
  const proto::MoveExport* move = exports.find_export(move_id);
  if (move == nullptr) return {};
  for (const std::string& name : move->volume_names()) {
    const Volume* volume = exports.get_catalog().find_by_name(name);
    if (volume == nullptr ||
        (volume->protection().labels().empty() && volume->protection().host_groups().empty()))
      continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "'{}' has labels or host groups, which this move would lose; upgrade the "
                      "managers and both controllers of pool {}",
                      name, move->destination().pool_name());
  }
  return {};
}

}  // namespace

std::optional<TimePoint> ExportTracker::find_end_of_write_delay(const HostRequest& request) const {
  const TrackedExport* tracked = find_by_volume(request.volume_id);
  if (tracked == nullptr || !is_block_change(request.opcode)) return std::nullopt;
  const TimePoint ready_time =
      tracked->restriction.get_ready_time(request.opcode == HostOpcode::kCompareAndWrite);
  return ready_time > clock_.get_time() ? std::optional(ready_time) : std::nullopt;
}

void ExportTracker::record_write(const HostRequest& request) {
  TrackedExport* tracked = find_by_volume(request.volume_id);
  if (tracked == nullptr) return;
  tracked->restriction.charge_write(has_write_data(request.opcode) ? request.length : 0,
                                    clock_.get_time());
  append_entry(tracked->round,
               {.offset = request.offset,
                .length = request.length,
                .volume_id = request.volume_id,
                .kind = request.opcode == HostOpcode::kZero ? LogEntry::Kind::kZero
                                                            : LogEntry::Kind::kWrite});
}

Status ExportTracker::check_command(const proto::Command& command) const {
  const proto::MoveCommand& move = command.move();
  if (move.has_start_round() && !move.start_round().carries_protection()) {
    if (Status status = check_no_labels(exports_, move.move_id()); !status) return status;
  }
  if (move.has_begin_export() || move.has_start_round() || move.has_open_import()) {
    return check_mover_version(move);
  }
  if (move.has_release_snapshots() || move.has_suspend_imports()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "only the pool's owner sends release_snapshots and suspend_imports");
  }
  if (!move.has_commit_export()) return {};
  if (Status status = exports_.check_round(move.move_id(), move.round()); !status) return status;
  if (const auto entry = tracked_exports_.find(move.move_id()); entry != tracked_exports_.end()) {
    const Round& round = entry->second.round;
    if (round.log_state == MoveQueryResult::VALID &&
        round.log_position + round.log.size() == move.commit_export().log_position() &&
        has_unchanged_volumes(move.move_id(), round) && can_stock_hosts_switch(move)) {
      return move.commit_export().awaits_comparisons() ? check_no_comparisons(round) : Status();
    }
  }
  record_probe("move.commit_refused");
  return make_error(ErrorCode::kFailedPrecondition,
                    "the volumes have changed since log position {} of round {}",
                    move.commit_export().log_position(), move.round());
}

void ExportTracker::record_command(const proto::Command& command, ClientId client_id) {
  const proto::MoveCommand& move = command.move();
  if (!exports_by_name_.empty()) record_snapshot_changes(command);
  if (move.has_start_round()) {
    start_round(move, client_id);
    get_tracked_export(move.move_id()).started_round = move.round();
  }
  if (move.has_commit_export() || move.has_cancel_export()) {
    end_round(get_tracked_export(move.move_id()));
    tracked_exports_.erase(move.move_id());
  }
}

bool ExportTracker::has_started_round(uint64_t move_id, uint64_t round) const {
  const auto entry = tracked_exports_.find(move_id);
  return entry != tracked_exports_.end() && round != 0 && entry->second.started_round == round;
}

void ExportTracker::register_copier(uint64_t move_id, ClientId client_id) {
  if (const auto entry = tracked_exports_.find(move_id); entry != tracked_exports_.end()) {
    entry->second.copier_client_id = client_id;
  }
}

bool ExportTracker::is_from_mover(const HostRequest& request) const {
  return absl::c_any_of(tracked_exports_, [&request](const auto& entry) {
    return entry.second.round.mover_client_id == request.client_id ||
           (request.client_id != 0 && entry.second.copier_client_id == request.client_id);
  });
}

Result<MoveQueryResult> ExportTracker::answer_query(const proto::MoveQuery& query) {
  TrackedExport& tracked = get_tracked_export(query.move_id());
  MoveQueryResult result;
  if (query.has_report_progress()) {
    tracked.progress = query.report_progress();
    tracked.restriction.limit_rate(tracked.progress.write_bytes_per_second(),
                                   clock_.get_time() + kRateLimitDuration);
    return result;
  }
  if (!has_unchanged_volumes(query.move_id(), tracked.round)) end_round(tracked);
  result.set_log_state(tracked.round.log_state);
  if (query.has_comparison_hold_milliseconds()) {
    const Duration duration = std::chrono::milliseconds(query.comparison_hold_milliseconds());
    tracked.restriction.hold_comparisons(clock_.get_time() + std::min(duration, kMaxHoldDuration));
    result.set_has_more(!check_no_comparisons(tracked.round));
  }
  if (query.has_list_items() && result.log_state() != MoveQueryResult::INVALIDATED) {
    list_items(query, tracked.round, result);
  }
  if (!query.has_read_write_log() || result.log_state() != MoveQueryResult::VALID) return result;
  tracked.restriction.hold_writes(
      clock_.get_time(),
      std::min<Duration>(std::chrono::milliseconds(query.read_write_log().hold_milliseconds()),
                         kMaxHoldDuration));
  return read_write_log(tracked.round, query.read_write_log().position());
}

void ExportTracker::add_progress(proto::MoveExport& move) const {
  const auto entry = tracked_exports_.find(move.move_id());
  if (move.state() != proto::MoveExport::COPYING || entry == tracked_exports_.end()) return;
  *move.mutable_progress() = entry->second.progress;
  move.set_idle_milliseconds((clock_.get_time() - entry->second.report_time) /
                             std::chrono::milliseconds(1));
}

ExportTracker::TrackedExport& ExportTracker::get_tracked_export(uint64_t move_id) {
  TrackedExport& tracked = tracked_exports_[move_id];
  tracked.report_time = clock_.get_time();
  return tracked;
}

ExportTracker::TrackedExport* ExportTracker::find_by_volume(VolumeId volume_id) const {
  if (exports_by_volume_.empty()) return nullptr;
  const auto entry = exports_by_volume_.find(volume_id);
  return entry == exports_by_volume_.end() ? nullptr : entry->second;
}

void ExportTracker::start_round(const proto::MoveCommand& command, ClientId mover_client_id) {
  TrackedExport& tracked = get_tracked_export(command.move_id());
  end_round(tracked);
  const proto::MoveExport& move = *exports_.find_export(command.move_id());
  tracked.round = {
      .mover_client_id = mover_client_id,
      .logs_snapshots = command.start_round().logs_snapshots(),
      .is_live = !takes_snapshots(move, command),
      .exports_fourth_level_fields = has_safe_revert(command),
      .carries_protection = move.carries_protection(),
      .volumes = describe_volumes(move.move_id()),
      .temporary_snapshots = {move.temporary_snapshots().begin(), move.temporary_snapshots().end()},
      .last_volume_id = command.start_round().logs_snapshots() ? move.last_pinned_id() : UINT32_MAX,
      .log_state = MoveQueryResult::VALID};
  for (const MoveItem& item : tracked.round.volumes) exports_by_volume_[item.id()] = &tracked;
  for (const std::string& name : move.volume_names()) exports_by_name_[name] = &tracked;
}

void ExportTracker::end_round(TrackedExport& tracked) {
  for (const MoveItem& item : tracked.round.volumes) exports_by_volume_.erase(item.id());
  std::erase_if(exports_by_name_,
                [&tracked](const auto& entry) { return entry.second == &tracked; });
  tracked.round = {};
}

void ExportTracker::record_snapshot_changes(const proto::Command& command) {
  for (const auto* snapshots : {&command.create_snapshot(), &command.delete_snapshot()}) {
    for (const std::string& name : snapshots->volume_names()) {
      record_snapshot(make_snapshot_name(name, snapshots->name()));
    }
  }
  const auto& locked = command.protection().lock_snapshots();
  for (const std::string& name : locked.volume_names()) {
    record_snapshot(make_snapshot_name(name, locked.name()));
  }
  record_snapshot(command.delete_volume().name());
  record_snapshot(command.set_volume_limits().name());
  record_snapshot(command.access().volume_name());
  if (!command.access().has_put_host() && !command.access().has_map_volume()) return;
  for (auto& [move_id, tracked] : tracked_exports_) {
    for (const VolumeId id : std::exchange(tracked.round.mapped_snapshot_ids, {})) {
      log_snapshot_entry(tracked, {.volume_id = id, .kind = LogEntry::Kind::kSnapshotChange});
    }
  }
}

void ExportTracker::record_snapshot(const std::string& name) {
  if (!is_snapshot_name(name)) return;
  const auto entry = exports_by_name_.find(split_snapshot_name(name).first);
  if (entry == exports_by_name_.end()) return;
  TrackedExport& tracked = *entry->second;
  const Volume* snapshot = exports_.get_catalog().find_by_name(name);
  if (snapshot != nullptr && snapshot->protection().has_lock_end() &&
      !tracked.round.carries_protection) {
    end_round(tracked);  // The next one is refused.
  } else if (snapshot != nullptr) {
    log_snapshot_entry(tracked,
                       {.volume_id = snapshot->id(), .kind = LogEntry::Kind::kSnapshotChange});
  } else if (tracked.round.log_state == MoveQueryResult::VALID) {
    tracked.round.deleted_names.push_back(name);
    log_snapshot_entry(tracked, {.offset = tracked.round.deleted_names.size() - 1,
                                 .kind = LogEntry::Kind::kSnapshotDeletion});
  }
}

void ExportTracker::log_snapshot_entry(TrackedExport& tracked, const LogEntry& entry) {
  if (tracked.round.logs_snapshots) {
    append_entry(tracked.round, entry);
  } else {
    end_round(tracked);
  }
}

void ExportTracker::append_entry(Round& round, const LogEntry& entry) {
  if (round.log_state != MoveQueryResult::VALID) return;
  round.log.push_back(entry);
  if (round.log.size() <= kMaxLogSize && round.deleted_names.size() <= kMaxLogSize) return;
  record_probe("move.log_overflowed");
  round.log_state = MoveQueryResult::OVERFLOWED;
  round.log.clear();
}

std::vector<MoveItem> ExportTracker::describe_volumes(uint64_t move_id) const {
  std::vector<MoveItem> items;
  for (const std::string& name : exports_.find_export(move_id)->volume_names()) {
    const Volume* volume = exports_.get_catalog().find_by_name(name);
    if (volume == nullptr) continue;
    // The start or exit of a further process of a writer must not end the round.
    // Nor must the run of a schedule.
    Volume entry = *volume;
    for (int index = 0; index < entry.protection().schedules_size(); ++index) {
      entry.mutable_protection()->mutable_schedules(index)->clear_last_period_start();
    }
    MoveItem& item = items.emplace_back(exports_.describe_item(entry, /*carries_protection=*/true));
    for (auto& writer : *item.mutable_access()->mutable_writers()) {
      writer.clear_absent_instance_digests();
    }
  }
  return items;
}

bool ExportTracker::has_unchanged_volumes(uint64_t move_id, const Round& round) const {
  return std::ranges::equal(describe_volumes(move_id), round.volumes, {},
                            &MoveItem::SerializeAsString, &MoveItem::SerializeAsString);
}

bool ExportTracker::can_stock_hosts_switch(const proto::MoveCommand& command) const {
  return !command.serves_stock_hosts() ||
         exports_.list_users(*exports_.find_export(command.move_id())).host_digest() ==
             command.commit_export().host_digest();
}

// The destination could not tell the retry of such a command from a new one.
Status ExportTracker::check_no_comparisons(const Round& round) const {
  for (const MoveItem& item : round.volumes) {
    const proto::AppliedComparison* comparison = comparisons_.find_by_volume(item.id());
    if (comparison == nullptr) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "host '{}' has not acknowledged a COMPARE AND WRITE of '{}', and its retry "
                      "would miscompare after the move; try again later, disconnect that host in "
                      "order, or delete it if it is lost",
                      exports_.get_access().get_host_name(comparison->credential_id()),
                      item.name());
  }
  return {};
}

MoveItem ExportTracker::describe_item(Round& round, const Volume& volume) const {
  MoveItem item = exports_.describe_item(volume, round.carries_protection);
  if (item.kind() == MoveItem::SNAPSHOT && item.access().ByteSizeLong() > 0) {
    round.mapped_snapshot_ids.insert(item.id());
  }
  remove_lifted_fences(item);
  if (!round.exports_fourth_level_fields) remove_fourth_level_fields(*item.mutable_access());
  return item;
}

// The positions are those of the temporary snapshots, and then those of the volume names.
void ExportTracker::list_items(const proto::MoveQuery& query, Round& round,
                               MoveQueryResult& result) const {
  const proto::MoveQuery::ListItems& request = query.list_items();
  const auto& names = exports_.find_export(query.move_id())->volume_names();
  const size_t snapshot_count = round.temporary_snapshots.size();
  size_t size = 0;
  const auto try_add_item = [&](MoveItem item, uint64_t position) {
    if (request.has_first_name() && size >= kQueryPageSize) {
      result.set_has_more(true);
      result.set_next_position(position);
      result.set_next_name(item.name());
      return false;
    }
    if (!request.has_first_name()) remove_snapshot_group(item);
    size += (*result.add_items() = std::move(item)).ByteSizeLong();
    return true;
  };
  for (uint64_t position = request.position();
       position < snapshot_count + names.size() && !result.has_more(); ++position) {
    if (position < snapshot_count) {
      try_add_item(round.temporary_snapshots[position], position);
      continue;
    }
    const std::string& name = names[static_cast<int>(position - snapshot_count)];
    for (const Volume& volume : exports_.get_catalog().select_volumes(name + kSnapshotSeparator)) {
      const bool is_listed = position == request.position() && volume.name() < request.first_name();
      if (is_listed || volume.id() > round.last_volume_id) continue;
      if (!try_add_item(describe_item(round, volume), position)) break;
    }
  }
  std::ranges::sort(*result.mutable_items(), {}, &MoveItem::id);
  result.set_is_live_round(round.is_live);
}

Result<MoveQueryResult> ExportTracker::read_write_log(Round& round, uint64_t position) const {
  const uint64_t discarded_count = position - round.log_position;
  if (discarded_count > round.log.size()) {
    return make_error(ErrorCode::kOutOfRange, "position {} is not in the write log", position);
  }
  round.log.erase(round.log.begin(), round.log.begin() + static_cast<ptrdiff_t>(discarded_count));
  round.log_position = position;

  const auto is_write = [](const LogEntry& entry) {
    return entry.kind == LogEntry::Kind::kWrite || entry.kind == LogEntry::Kind::kZero;
  };
  const size_t max_count = std::min(round.log.size(), kMaxWritesPerReply);
  size_t count = 0;
  std::map<VolumeId, proto::VolumeChanges> changes_by_volume;
  for (; count < max_count && is_write(round.log[count]); ++count) {
    const LogEntry& write = round.log[count];
    proto::VolumeChanges& changes = changes_by_volume[write.volume_id];
    auto* ranges = write.kind == LogEntry::Kind::kZero ? changes.mutable_zeroed_ranges()
                                                       : changes.mutable_written_ranges();
    ranges->Add(write.offset);
    ranges->Add(write.length);
  }
  MoveQueryResult result;
  for (size_t size = 0; count < max_count && !is_write(round.log[count]) && size < kQueryPageSize;
       ++count) {
    const LogEntry& entry = round.log[count];
    const Volume* snapshot = exports_.get_catalog().find_by_id(entry.volume_id);
    proto::SnapshotChange change;
    if (entry.kind == LogEntry::Kind::kSnapshotDeletion) {
      change.set_deleted_name(round.deleted_names[entry.offset]);
    } else if (snapshot != nullptr && !snapshot->name().empty()) {
      *change.mutable_item() = describe_item(round, *snapshot);
    } else {
      continue;  // A later entry has its deletion.
    }
    size += (*result.add_snapshot_changes() = std::move(change)).ByteSizeLong();
  }
  for (auto& [volume_id, changes] : changes_by_volume) {
    changes.set_volume_id(volume_id);
    *result.add_changes() = std::move(changes);
  }
  result.set_next_position(position + count);
  result.set_has_more(count < round.log.size());
  return result;
}

}  // namespace pairstore
