#include "manager/admin/status_report.h"

#include <algorithm>
#include <future>

#include "config/topology.h"
#include "manager/admin/host_path_report.h"
#include "manager/admin/node_restart.h"
#include "manager/admin/pair_load.h"
#include "manager/admin/running_configuration.h"
#include "protocol/disk_health.h"
#include "protocol/pool_space.h"
#include "protocol/replication_rules.h"
#include "store/disk_manager.h"

namespace pairstore {
namespace {

using PairViews = std::span<const PoolView>;  // All pools of one pair.

std::string_view format_state(bool is_up) { return is_up ? "up" : "down"; }

// Null for a node that is down, or whose release reports none.
Json format_version(const std::string& version) { return version.empty() ? Json() : Json(version); }

// Where new writes become durable.
std::string_view format_log_location(const proto::MailboxRecord& record) {
  if (record.mirror_state() != proto::MIRROR_STATE_IN_SYNC || record.is_disk_log_complete()) {
    return "shelves";
  }
  return record.local_log_ids().empty() ? "none" : "controllers";
}

std::string_view format_mirror_state(proto::MirrorState state) {
  if (state == proto::MIRROR_STATE_IN_SYNC) return "in_sync";
  return state == proto::MIRROR_STATE_RESYNCING ? "resyncing" : "stale";
}

// A controller is up if all of its event loops answer. Only its partner observes its watchdog.
Json describe_controller(PairViews views, size_t index) {
  std::string reason;
  bool is_partner_up = true;
  bool is_watchdog_up = true;
  bool is_link_up = true;
  bool has_authentication_error = false;
  Json certificate_days_left;
  std::string version;
  proto::ControllerHealth health;  // Has each fault that any pool reports.
  for (const PoolView& view : views) {
    const Result<proto::PoolStatus>& reply = view.replies[index];
    const Result<proto::PoolStatus>& partner_reply = view.replies[1 - index];
    if (!reply && reason.empty()) reason = reply.error().message;
    if (reply) health.MergeFrom(reply->health());
    if (reply) version = reply->version();
    has_authentication_error |= !reply && is_authentication_error(reply.error());
    if (reply && reply->has_certificate_days_left())
      certificate_days_left = reply->certificate_days_left();
    is_link_up &= reply && reply->is_link_up();
    is_partner_up &= partner_reply.has_value();
    is_watchdog_up &= partner_reply && partner_reply->is_partner_watchdog_up();
  }
  return {{"name", views.front().get_controller_name(index)},
          {"pair", views.front().pool.get_pair().name},
          {"partner", views.front().get_controller_name(1 - index)},
          {"state", format_state(reason.empty())},
          {"version", format_version(version)},
          {"reason", reason},
          {"authentication_failed", has_authentication_error},
          {"certificate_days_left", certificate_days_left},
          {"link", format_state(is_link_up)},
          {"network_impairment", health.network_impairment()},
          {"journal_failure", health.journal_failure()},
          {"watchdog", is_partner_up ? format_state(is_watchdog_up) : "unknown"}};
}

Json describe_watchdog(PairViews views, size_t index, const Json& controller) {
  const Result<proto::PoolStatus>& partner_reply = views.front().replies[1 - index];
  const PairConfig& pair = views.front().pool.get_pair();
  return {{"name", get_watchdog_name(pair.controllers[index])},
          {"pair", pair.name},
          {"state", controller["watchdog"]},
          {"version",
           format_version(partner_reply ? partner_reply->partner_watchdog().version() : "")}};
}

// Reports the worst state that the shelf has for any pool.
Json describe_shelf(PairViews views, size_t index) {
  constexpr std::array kStateNames{"down", "slow", "repairing", "up", "unused", "unknown"};
  size_t state = kStateNames.size() - 1;
  std::string reason;
  std::string version;
  for (const PoolView& view : views) {
    const auto& processes = view.get_best_reply().shelf_processes();
    if (version.empty() && std::cmp_less(index, processes.size()))
      version = processes[index].version();
    const auto& problems = view.get_best_reply().shelf_problems();
    if (reason.empty() && std::cmp_less(index, problems.size())) reason = problems[index];
    const auto& shelves = view.get_best_reply().shelves();
    if (std::cmp_greater_equal(index, shelves.size())) continue;
    if (shelves[index] == proto::PoolStatus::SHELF_STATE_UNUSED) {
      state = std::min(state, kStateNames.size() - 2);
      continue;
    }
    // kStateNames follows ShelfState, but has two names for SHELF_STATE_DOWN.
    const bool is_down =
        shelves[index] == proto::PoolStatus::SHELF_STATE_DOWN && !view.is_shelf_slow(index);
    state = std::min<size_t>(state, is_down ? 0 : shelves[index] + 1);
  }
  const PairConfig& pair = views.front().pool.get_pair();
  return {{"name", pair.shelves[index].name},
          {"pair", pair.name},
          {"state", kStateNames[state]},
          {"version", format_version(version)},
          {"reason", reason}};
}

// Returns null unless the job is running.
Json describe_progress(bool is_running, const proto::Progress& progress) {
  if (!is_running) return nullptr;
  return {{"completed_bytes", progress.completed_bytes()}, {"total_bytes", progress.total_bytes()}};
}

uint64_t sum_over_controllers(const PoolView& view,
                              uint64_t (proto::PoolStatus::*get_value)() const) {
  uint64_t sum = 0;
  for (const Result<proto::PoolStatus>& reply : view.replies) {
    if (reply) sum += std::invoke(get_value, *reply);
  }
  return sum;
}

Json describe_fences(const proto::PoolStatus& status) {
  Json fences = Json::array();
  for (const proto::PoolStatus::Fence& fence : status.fences()) {
    fences.push_back({{"volume", fence.volume_name()}, {"writer", fence.writer_name()}});
  }
  return fences;
}

Json list_slow_disks(const PoolView& view) {
  Json names = Json::array();
  for (const proto::DataDiskStatus& disk : view.get_best_reply().redundancy().disks()) {
    if (!disk.is_slow()) continue;
    names.push_back(get_data_disk_name(view.pool, {static_cast<uint16_t>(disk.shelf_index()),
                                                   static_cast<uint16_t>(disk.slot_index())}));
  }
  return names;
}

Json describe_protection(const proto::ProtectionStatus& status) {
  Json overdue_schedules = Json::array();
  for (const auto& schedule : status.overdue_schedules()) {
    overdue_schedules.push_back({{"name", schedule.name()}, {"reason", schedule.reason()}});
  }
  Json late_replications = Json::array();
  for (const proto::ReplicationStatus& replication : status.replications()) {
    const std::string& obstacle = replication.report().obstacle();
    if (obstacle.empty() &&
        !is_replication_late(replication.lag_milliseconds(), replication.interval_seconds())) {
      continue;
    }
    late_replications.push_back({{"name", replication.name()},
                                 {"lag_seconds", replication.lag_milliseconds() / std::milli::den},
                                 {"reason", obstacle.empty() ? Json() : Json(obstacle)}});
  }
  return {{"deleted_volume_count", status.deleted_volume_count()},
          {"locked_snapshot_count", status.locked_snapshot_count()},
          {"schedule_count", status.schedule_count()},
          {"overdue_schedule_count", status.overdue_schedule_count()},
          {"overdue_schedules", overdue_schedules},
          {"replication_count", status.replications_size()},
          {"late_replications", late_replications}};
}

Json describe_pool(const PoolView& view) {
  const proto::PoolStatus& reply = view.get_best_reply();
  const auto [pool, settings] = get_running_configuration(view.pool, reply);
  const proto::RedundancyStatus& redundancy = reply.redundancy();
  const size_t owner_index = view.record.current_owner() == view.get_controller_name(0) ? 0 : 1;
  const proto::PoolSpace& space = reply.space();
  const uint64_t capacity_bytes = get_usable_capacity_bytes(space, pool.capacity_bytes);
  const std::string offline_reason = view.get_offline_reason();
  const std::string takeover_obstacle = view.get_takeover_obstacle();
  const uint64_t journal_size_bytes = reply.journal_size_bytes() != 0
                                          ? reply.journal_size_bytes()
                                          : view.record.journal_capacity_bytes();
  // Only a serving owner knows the state of the disks, and 0 would report them as sound.
  const auto format_fault_count = [&view](uint64_t count) {
    return view.get_server_index() ? Json(count) : Json();
  };
  const Uuid uuid = Uuid::from_bytes(view.record.pool_uuid()).value_or(Uuid());
  return {{"name", pool.name},
          {"uuid", uuid.is_nil() ? "" : uuid.to_text()},
          {"pair", view.pool.get_pair().name},
          {"home_owner", view.get_controller_name(pool.home_owner_index)},
          {"current_owner", view.record.current_owner()},
          {"epoch", view.record.epoch()},
          {"state", offline_reason.empty() ? "online" : "offline"},
          {"mirror_state", format_mirror_state(view.record.mirror_state())},
          {"mirror_obstacle", reply.mirror_obstacle()},
          {"log_location", format_log_location(view.record)},
          {"local_log_obstacle", reply.local_log_obstacle()},
          {"reason", offline_reason},
          {"owner_unreachable", view.is_owner_unreachable},
          {"takeover_possible", takeover_obstacle.empty()},
          {"takeover_obstacle", takeover_obstacle},
          {"handover_veto", reply.handover_veto()},
          {"giveback_manual", view.record.is_giveback_manual() || !settings.giveback.automatic},
          {"configuration_mismatch", describe_configuration_mismatch(view)},
          {"key_rotation_pending", reply.is_key_rotation_pending()},
          {"checkpoint_obstacle", reply.checkpoint_obstacle()},
          {"journal_used_bytes", reply.journal_used_bytes()},
          {"journal_size_bytes", journal_size_bytes},
          {"journal_damaged_range_count",
           sum_over_controllers(view, &proto::PoolStatus::journal_damaged_range_count)},
          {"journal_repaired_range_count",
           sum_over_controllers(view, &proto::PoolStatus::journal_repaired_range_count)},
          {"journal_lost_range_count",
           sum_over_controllers(view, &proto::PoolStatus::journal_lost_range_count)},
          {"used_bytes", reply.used_bytes()},
          {"logical_bytes", reply.used_bytes() + space.saved_bytes()},
          {"capacity_bytes", capacity_bytes},
          {"reserved_bytes", space.reserved_bytes()},
          {"headroom_bytes", space.headroom_bytes()},
          {"headroom_low", space.is_headroom_low()},
          {"provisioned_bytes",
           std::min(reply.provisioned_sector_count(), UINT64_MAX / kSectorSize) * kSectorSize},
          {"snapshot_bytes", space.snapshot_bytes()},
          {"deleted_bytes", space.deleted_bytes()},
          {"protection", describe_protection(reply.protection())},
          {"nearly_full", reply.used_bytes() + space.reserved_bytes() >
                              (capacity_bytes * kNearlyFullPercent / 100) + space.deleted_bytes()},
          {"full", space.is_full()},
          {"days_until_full", space.has_days_until_full() ? Json(space.days_until_full()) : Json()},
          {"yielding_volumes", Json(std::vector<std::string>(reply.yielding_volume_names().begin(),
                                                             reply.yielding_volume_names().end()))},
          {"degraded_bytes", format_fault_count(reply.degraded_bytes())},
          {"unprotected_bytes", format_fault_count(redundancy.unprotected_bytes())},
          {"data_column_count", redundancy.data_column_count()},
          {"parity_column_count", redundancy.parity_column_count()},
          {"restriping_bytes", redundancy.restriping_bytes()},
          {"lacks_parity_reserve", redundancy.lacks_parity_reserve()},
          {"failed_disk_count",
           format_fault_count(std::ranges::count(redundancy.disks(), false, is_disk_in_service))},
          {"slow_disks", list_slow_disks(view)},
          {"rebuild", describe_progress(redundancy.has_rebuild(), redundancy.rebuild())},
          {"scrub", describe_progress(redundancy.has_scrub(), redundancy.scrub())},
          {"completed_scrub_count", redundancy.completed_scrub_count()},
          {"lost_row_count", format_fault_count(redundancy.lost_row_count())},
          {"lost_bytes", format_fault_count(redundancy.losses().lost_bytes())},
          {"lost_volume_count", format_fault_count(redundancy.losses().volume_count())},
          {"reads_per_second", reply.load().reads_per_second()},
          {"writes_per_second", reply.load().writes_per_second()},
          {"busy_fraction", reply.load().busy_fraction()},
          {"fence_count", reply.fence_count()},
          {"fences", describe_fences(reply)},
          {"host_count", reply.hosts_size()},
          {"hosts_without_owner_path", list_hosts_without_path(view, owner_index)},
          {"hosts_without_partner_path", list_hosts_without_path(view, 1 - owner_index)},
          {"session_count", reply.session_count()},
          {"duplicate_request_count", reply.duplicate_request_count()},
          {"relay_count", sum_over_controllers(view, &proto::PoolStatus::relay_count)}};
}

}  // namespace

Json describe_managers(const ClusterConfig& config, Duration timeout) {
  std::vector<std::future<Result<Json>>> requests;
  requests.reserve(config.managers.size());
  for (const ManagerConfig& manager : config.managers) {
    requests.push_back(std::async(std::launch::async, fetch_manager_description, std::cref(config),
                                  std::cref(manager), timeout));
  }
  Json managers = Json::array();
  for (size_t index = 0; index < requests.size(); ++index) {
    const Result<Json> process = requests[index].get();
    managers.push_back({{"name", config.managers[index].name},
                        {"state", format_state(process.has_value())},
                        {"version", format_version(process ? process->value("version", "") : "")},
                        {"reason", process ? "" : process.error().message},
                        {"catalog_problem", process ? process->value("catalog_problem", "") : ""}});
  }
  return managers;
}

Json describe_cluster(const ClusterConfig& config, std::span<const PoolView> views) {
  Json report;
  for (const PairConfig& pair : config.pairs) {
    const PairViews pair_views = views.first(pair.pools.size());
    views = views.subspan(pair.pools.size());
    for (size_t index = 0; index < kControllerCount; ++index) {
      report["controllers"].push_back(describe_controller(pair_views, index));
      report["watchdogs"].push_back(
          describe_watchdog(pair_views, index, report["controllers"].back()));
    }
    for (size_t index = 0; index < pair.shelves.size(); ++index) {
      report["shelves"].push_back(describe_shelf(pair_views, index));
    }
    const double survivor_load = estimate_survivor_load(pair_views);
    report["pairs"].push_back({{"name", pair.name},
                               {"survivor_load", survivor_load},
                               {"can_carry_takeover", survivor_load <= 1}});
    for (const PoolView& view : pair_views) report["pools"].push_back(describe_pool(view));
  }
  return report;
}

}  // namespace pairstore
