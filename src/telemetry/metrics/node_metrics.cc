#include "telemetry/metrics/node_metrics.h"

#include "protocol/disk_health.h"
#include "protocol/latency_buckets.h"
#include "protocol/pool_space.h"
#include "protocol/replication_rules.h"
#include "store/disk_manager.h"

namespace pairstore {
namespace {

prometheus::ClientMetric::Histogram convert_histogram(const proto::ReplyStatistics& replies) {
  prometheus::ClientMetric::Histogram histogram;
  histogram.sample_sum = to_seconds(Duration(replies.latency_nanoseconds()));
  for (const uint64_t count : replies.latency_bucket_counts()) {
    histogram.sample_count += count;
    histogram.bucket.push_back(
        {histogram.sample_count, get_latency_bound_seconds(histogram.bucket.size())});
  }
  return histogram;
}

void add_request_metrics(const proto::PoolLoad& load, MetricSet& metrics) {
  for (const auto& [operation, replies] :
       {std::pair("read", &load.read_replies()), std::pair("write", &load.write_replies()),
        std::pair("zero", &load.zero_replies())}) {
    const MetricLabels labels{{"operation", operation}};
    const auto histogram = convert_histogram(*replies);
    metrics.add_counter("pool_requests_total", "Host requests answered.", histogram.sample_count,
                        labels);
    metrics.add_counter("pool_request_errors_total", "Host requests answered with an error.",
                        replies->error_count(), labels);
    metrics.add_histogram("pool_request_duration_seconds",
                          "Time from a request's arrival at the controller to its reply.",
                          histogram, labels);
  }
  metrics.add_counter("pool_read_bytes_total", "Length of host reads.", load.read_bytes());
  metrics.add_counter("pool_written_bytes_total", "Length of host writes.", load.write_bytes());
  metrics.add_counter("loop_busy_seconds_total", "Time that the event loop spent on events.",
                      to_seconds(Duration(load.busy_nanoseconds())));
}

void add_disk_metrics(const PoolLocator& pool, const proto::RedundancyStatus& redundancy,
                      MetricSet& metrics) {
  for (const proto::DataDiskStatus& disk : redundancy.disks()) {
    const DiskAddress address{static_cast<uint16_t>(disk.shelf_index()),
                              static_cast<uint16_t>(disk.slot_index())};
    const MetricLabels labels{{"disk", get_data_disk_name(pool, address)}};
    metrics.add_gauge("disk_in_service", "0 if the data disk is failed, suspended or unavailable.",
                      is_disk_in_service(disk), labels);
    metrics.add_gauge("disk_slow", "1 if the data disk is much slower than the others.",
                      disk.is_slow(), labels);
    metrics.add_gauge("disk_missing_bytes", "Contents of the data disk that must be rebuilt.",
                      disk.missing_bytes(), labels);
    metrics.add_counter("disk_repaired_blocks_total", "Corrupt or unreadable blocks rewritten.",
                        disk.repaired_block_count(), labels);
  }
  for (const auto& [task, progress] :
       {std::pair("rebuild", &redundancy.rebuild()), std::pair("scrub", &redundancy.scrub())}) {
    metrics.add_gauge("pool_task_size_bytes", "Size of the running rebuild or scrub, or 0.",
                      progress->total_bytes(), {{"task", task}});
    metrics.add_gauge("pool_task_completed_bytes", "Progress of the running rebuild or scrub.",
                      progress->completed_bytes(), {{"task", task}});
    metrics.add_gauge("pool_task_limit_bytes_per_second",
                      "Rate limit of the running rebuild or scrub.",
                      progress->max_bytes_per_second(), {{"task", task}});
  }
  metrics.add_gauge("pool_unprotected_bytes", "Data that one more disk loss would destroy.",
                    redundancy.unprotected_bytes());
  metrics.add_gauge("pool_lost_rows", "Stripe rows that the last scrub could not repair.",
                    redundancy.lost_row_count());
  metrics.add_gauge("pool_lost_bytes", "Data of volumes and snapshots that cannot be read.",
                    redundancy.losses().lost_bytes());
}

void add_written_bytes_metrics(const proto::PoolStatus::WrittenBytes& bytes, MetricSet& metrics) {
  metrics.add_counter("pool_journal_padding_bytes_total", "Padding records in the journal.",
                      bytes.journal_padding());
  for (const auto& [source, byte_count] : {std::pair("host_data", bytes.host_data()),
                                           std::pair("relocated_data", bytes.relocated_data()),
                                           std::pair("metadata", bytes.metadata())}) {
    metrics.add_counter("pool_store_written_bytes_total",
                        "Blocks that checkpoints wrote, without stripe headers and parity.",
                        byte_count, {{"source", source}});
  }
}

void add_host_path_metrics(const PoolLocator& pool, const proto::PoolStatus& status,
                           MetricSet& metrics) {
  metrics.add_gauge("pool_hosts", "Attached hosts, counted once per protocol.",
                    status.hosts_size());
  for (const ControllerConfig& controller : pool.get_pair().controllers) {
    const bool is_local = controller.name == status.record().current_owner();
    if (!is_local && !status.is_link_up()) continue;
    const auto has_no_path = [is_local](const proto::HostPathStatus& host) {
      return (is_local ? host.local_path() : host.partner_path()) != proto::PATH_STATE_LIVE;
    };
    metrics.add_gauge(
        "pool_hosts_without_path", "Attached hosts that do not reach the controller directly.",
        std::ranges::count_if(status.hosts(), has_no_path), {{"controller", controller.name}});
  }
}

void add_protection_metrics(const proto::ProtectionStatus& status, MetricSet& metrics) {
  metrics.add_gauge("pool_deleted_volumes", "Volumes that can be undeleted.",
                    status.deleted_volume_count());
  metrics.add_counter("pool_early_purges_total",
                      "Deleted volumes that the pool purged before their retention ended.",
                      status.early_purge_count());
  metrics.add_gauge("pool_locked_snapshots", "Snapshots that cannot be deleted.",
                    status.locked_snapshot_count());
  metrics.add_gauge("pool_schedules", "Snapshot schedules.", status.schedule_count());
  metrics.add_gauge("pool_overdue_schedules", "Schedules whose current run is late.",
                    status.overdue_schedule_count());
  metrics.add_counter("pool_missed_schedule_runs_total",
                      "Periods in which a schedule took no snapshot.", status.missed_run_count());
}

void add_backup_metrics(const proto::BackupStatus& status, MetricSet& metrics) {
  metrics.add_counter("pool_backup_comparisons_total",
                      "Ranges of snapshots that were compared for incremental backups.",
                      status.comparison_count());
  metrics.add_counter("pool_backup_failures_total", "Such comparisons that have failed.",
                      status.failed_comparison_count());
  metrics.add_counter("pool_backup_changed_bytes_total",
                      "Bytes that such comparisons have found to be changed.",
                      status.changed_bytes());
}

// The names of replications can reveal those of volumes, so they are no labels.
void add_replication_metrics(const proto::ProtectionStatus& status, MetricSet& metrics) {
  const auto& replications = status.replications();
  uint64_t max_lag_milliseconds = 0;
  uint64_t sent_bytes = 0;
  for (const proto::ReplicationStatus& replication : replications) {
    max_lag_milliseconds = std::max(max_lag_milliseconds, replication.lag_milliseconds());
    sent_bytes += replication.report().sent_bytes();
  }
  const auto is_late = [](const proto::ReplicationStatus& replication) {
    return is_replication_late(replication.lag_milliseconds(), replication.interval_seconds());
  };
  metrics.add_gauge("pool_replications", "Replications that the pool sends or receives.",
                    replications.size());
  metrics.add_gauge("pool_replication_lag_seconds",
                    "The age of the oldest of their recovery points.",
                    static_cast<double>(max_lag_milliseconds) / std::milli::den);
  metrics.add_gauge("pool_late_replications", "Those whose lag exceeds two intervals and a minute.",
                    std::ranges::count_if(replications, is_late));
  metrics.add_gauge(
      "pool_replications_with_two_sources", "Those whose volumes can be written at both sites.",
      std::ranges::count_if(replications, has_two_sources, &proto::ReplicationStatus::report));
  metrics.add_counter("pool_replication_sent_bytes_total", "Data that replicas have acknowledged.",
                      sent_bytes);
}

void add_owner_metrics(const PoolLocator& pool, const proto::PoolStatus& status,
                       MetricSet& metrics) {
  const proto::MailboxRecord& record = status.record();
  metrics.add_gauge("pool_epoch", "Reservation epoch, which each takeover raises.", record.epoch());
  metrics.add_gauge("pool_on_home_owner", "1 if the pool's home owner serves it.",
                    record.current_owner() == record.home_owner());
  for (const auto& [name, state] : {std::pair("in_sync", proto::MIRROR_STATE_IN_SYNC),
                                    std::pair("resyncing", proto::MIRROR_STATE_RESYNCING),
                                    std::pair("stale", proto::MIRROR_STATE_STALE)}) {
    metrics.add_gauge("pool_mirror_state", "1 for the current state of the journal mirror.",
                      record.mirror_state() == state, {{"state", name}});
  }
  metrics.add_gauge("pool_journal_used_bytes", "Journal records that await a checkpoint.",
                    status.journal_used_bytes());
  metrics.add_gauge("pool_journal_size_bytes", "Capacity of the pool's journal.",
                    status.journal_size_bytes());
  metrics.add_gauge("pool_checkpoint_blocked", "1 if no checkpoint can be written.",
                    !status.checkpoint_obstacle().empty());
  metrics.add_gauge("pool_used_bytes", "Stored data, as of the last checkpoint.",
                    status.used_bytes());
  const proto::PoolSpace& space = status.space();
  metrics.add_gauge("pool_capacity_bytes", "Usable capacity.",
                    get_usable_capacity_bytes(space, pool.get_pool().capacity_bytes));
  metrics.add_gauge("pool_logical_bytes", "Stored data before compression.",
                    status.used_bytes() + space.saved_bytes());
  metrics.add_gauge("pool_reserved_bytes",
                    "Unused space of reserved volumes and incoming moves, and the headroom.",
                    space.reserved_bytes());
  metrics.add_gauge("pool_headroom_bytes",
                    "Space that is left for overwrites of compressed blocks.",
                    space.headroom_bytes());
  metrics.add_gauge("pool_headroom_low", "1 if overwrites have taken most of the headroom.",
                    space.is_headroom_low());
  metrics.add_gauge("pool_provisioned_bytes", "Total size of the volumes.",
                    static_cast<double>(status.provisioned_sector_count()) * kSectorSize);
  metrics.add_gauge("pool_snapshot_bytes", "Space that only one snapshot holds.",
                    space.snapshot_bytes());
  metrics.add_gauge("pool_deleted_bytes", "Space that only one deleted volume holds.",
                    space.deleted_bytes());
  add_protection_metrics(status.protection(), metrics);
  add_backup_metrics(status.backups(), metrics);
  add_replication_metrics(status.protection(), metrics);
  metrics.add_gauge("pool_key_rotation_pending", "1 from the start of a key rotation to its end.",
                    status.is_key_rotation_pending());
  metrics.add_gauge("pool_full", "1 if writes that need additional space are refused.",
                    space.is_full());
  metrics.add_gauge("pool_yielding_limits",
                    "Volumes whose limit has yielded within the last minute.",
                    status.yielding_volume_names_size());
  metrics.add_gauge("pool_degraded_bytes", "Data with less than its full redundancy.",
                    status.degraded_bytes());
  metrics.add_gauge("pool_fences", "Writers that are fenced from a volume, counted per volume.",
                    status.fence_count());
  metrics.add_gauge("pool_sessions", "Open host sessions.", status.session_count());
  metrics.add_counter("pool_duplicate_requests_total", "Resent requests that were not reapplied.",
                      status.duplicate_request_count());
  add_written_bytes_metrics(status.written_bytes(), metrics);
  add_disk_metrics(pool, status.redundancy(), metrics);
  add_host_path_metrics(pool, status, metrics);
}

}  // namespace

MetricLabels make_pool_labels(const std::string& node_name, const PoolLocator& pool) {
  return {{"node", node_name}, {"pair", pool.get_pair().name}, {"pool", pool.get_pool().name}};
}

void add_controller_metrics(const PoolLocator& pool, const proto::PoolStatus& status,
                            MetricSet& metrics) {
  metrics.add_gauge("pool_serving", "1 if this controller serves the pool.", status.is_serving());
  metrics.add_gauge("pool_takeover_ready", "1 if this controller could take the pool over now.",
                    !status.is_serving() && status.takeover_obstacle().empty());
  metrics.add_gauge("pool_journal_damaged_ranges", "Damaged journal ranges that await a repair.",
                    status.journal_damaged_range_count());
  metrics.add_counter("pool_journal_repaired_ranges_total", "Journal ranges restored from a copy.",
                      status.journal_repaired_range_count());
  metrics.add_counter("pool_journal_lost_ranges_total", "Journal ranges damaged in every copy.",
                      status.journal_lost_range_count());
  const proto::MemoryStatus& memory = status.memory();
  metrics.add_gauge("pool_memory_budget_bytes",
                    "Limit of the memory for hosts' requests and replies.", memory.budget_bytes());
  metrics.add_gauge("pool_memory_used_bytes", "Memory that hosts' requests and replies hold.",
                    memory.used_bytes());
  metrics.add_gauge("pool_memory_waiting_connections",
                    "Connections that are not read because others hold the memory.",
                    memory.waiting_connection_count());
  metrics.add_counter("pool_memory_evictions_total",
                      "Connections closed because they held memory without progress.",
                      memory.evicted_connection_count());
  metrics.add_gauge("pool_link_up", "1 if the partner's link heartbeats arrive.",
                    status.is_link_up());
  metrics.add_gauge("pool_peer_timeout_seconds", "The current value of detection.peer_timeout.",
                    to_seconds(Duration(status.peer_timeout_ns())));
  metrics.add_gauge("pool_partner_watchdog_up", "1 if the partner's watchdog reports.",
                    status.is_partner_watchdog_up());
  metrics.add_gauge("pool_journal_failed", "1 if the journal file is lost or cannot be written.",
                    !status.health().journal_failure().empty());
  metrics.add_gauge("pool_network_impaired", "1 if this controller has a lossy or slow network.",
                    !status.health().network_impairment().empty());
  metrics.add_gauge("pool_mirror_impaired", "1 if the partner or the pair link is lossy or slow.",
                    !status.health().mirror_impairment().empty());
  for (int index = 0; index < status.shelves_size(); ++index) {
    if (status.shelves(index) == proto::PoolStatus::SHELF_STATE_UNUSED) continue;
    metrics.add_gauge("pool_shelf_up", "1 if the shelf is reachable and needs no repair.",
                      status.shelves(index) == proto::PoolStatus::SHELF_STATE_UP,
                      {{"shelf", pool.get_pair().shelves[index].name}});
  }
  add_request_metrics(status.load(), metrics);
  if (status.is_serving()) add_owner_metrics(pool, status, metrics);
}

void add_shelf_metrics(const ShelfStatistics& statistics, MetricSet& metrics) {
  metrics.add_gauge("shelf_reservation_epoch", "Epoch under which the disks are reserved.",
                    statistics.reserved_epoch);
  metrics.add_gauge("shelf_failed_disks", "Unusable mailbox, log and data disks.",
                    statistics.failed_disk_count);
  metrics.add_gauge("shelf_has_devices", "1 if the data disks are block devices.",
                    statistics.spare_count.has_value());
  metrics.add_gauge("shelf_spare_devices", "Spare devices that the pool may take.",
                    statistics.spare_count.value_or(0));
  metrics.add_counter("shelf_requests_total", "Requests answered, including heartbeats.",
                      statistics.reply_count);
  metrics.add_counter("shelf_data_thread_requests_total",
                      "Requests that data threads have executed.",
                      statistics.data_thread_reply_count);
  metrics.add_counter("shelf_request_errors_total", "Requests that failed or were fenced.",
                      statistics.error_count);
  metrics.add_counter("shelf_read_bytes_total", "Length of disk reads.", statistics.read_bytes);
  metrics.add_counter("shelf_log_read_bytes_total", "Length of log disk reads.",
                      statistics.log_read_bytes);
  metrics.add_counter("shelf_written_bytes_total", "Length of disk writes.",
                      statistics.written_bytes);
  metrics.add_counter("shelf_log_written_bytes_total", "Length of log disk writes.",
                      statistics.log_written_bytes);
}

void add_watchdog_metrics(const proto::WatchdogReport& report, MetricSet& metrics) {
  using Report = proto::WatchdogReport;
  metrics.add_gauge("watchdog_hang_timeout_seconds", "The current value of watchdog.hang_timeout.",
                    to_seconds(Duration(report.hang_timeout_ns())));
  for (const auto& [name, state] :
       {std::pair("unknown", Report::STATE_UNKNOWN), std::pair("running", Report::STATE_RUNNING),
        std::pair("hung", Report::STATE_HUNG), std::pair("exited", Report::STATE_EXITED)}) {
    metrics.add_gauge("watchdog_controller_state", "1 for the observed state of the controller.",
                      report.state() == state,
                      {{"controller", report.controller()}, {"state", name}});
  }
}

}  // namespace pairstore
