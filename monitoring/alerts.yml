# Prometheus alert rules. docs/monitoring.md describes them. Give each cluster its own job name.
groups:
  - name: pairstore
    rules:
      # Keeps the pools of a target that is down, until that target is removed from the job.
      - record: pairstore:known_pools
        expr: |
          group by (job, instance, pair, pool) (pairstore_loop_responsive{pool!=""})
          or (pairstore:known_pools and on (job, instance) up == 0)

      - alert: PairstorePoolOffline
        expr: |
          group by (job, pair, pool) (pairstore:known_pools)
          unless on (job, pool) (
            pairstore_pool_serving == 1
            unless on (job, node, pool) sum by (job, node, pool) (pairstore_pool_shelf_up) < 2)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No controller serves {{ $labels.pool }}; `pairstore status` gives the reason."

      - alert: PairstoreTakeoverImpossible
        expr: |
          group by (job, pair, pool) (pairstore_pool_serving == 1)
          unless on (job, pool) pairstore_pool_takeover_ready == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pool }} would go offline if its owner failed."

      - alert: PairstoreCheckpointBlocked
        expr: max by (job, pair, pool) (pairstore_pool_checkpoint_blocked) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Checkpoints of {{ $labels.pool }} fail; `pairstore status` gives the reason."

      - alert: PairstoreMirrorStale
        expr: max by (job, pair, pool) (pairstore_pool_mirror_state{state="in_sync"}) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The journal mirror of {{ $labels.pool }} is not in sync."

      - alert: PairstoreMirrorImpaired
        expr: max by (job, pair) (pairstore_pool_mirror_impaired) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The pair link or a mirror of {{ $labels.pair }} is lossy or slow."

      - alert: PairstoreControllerImpaired
        expr: max by (job, pair, node) (pairstore_pool_network_impaired) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The network of {{ $labels.node }} loses or delays packets."

      - alert: PairstoreJournalFailed
        expr: max by (job, pair, node) (pairstore_pool_journal_failed) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The journal file of {{ $labels.node }} is lost or cannot be written."

      - alert: PairstoreJournalDamaged
        expr: max by (job, pair, pool) (pairstore_pool_journal_damaged_ranges) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The journal of {{ $labels.pool }} is damaged, and no intact copy is reachable."

      - alert: PairstoreJournalRepaired
        expr: max by (job, pair, node) (increase(pairstore_pool_journal_repaired_ranges_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has repaired damage in its journal."

      - alert: PairstoreJournalFilling
        expr: |
          max by (job, pair, pool) (
            pairstore_pool_journal_used_bytes / pairstore_pool_journal_size_bytes) > 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Hosts write to {{ $labels.pool }} faster than its shelves store the data."

      # The owner reports nothing about a silent partner. PairstoreTakeoverImpossible covers that.
      - alert: PairstoreHostPathDown
        expr: max by (job, pair, controller) (pairstore_pool_hosts_without_path) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A host has no path to {{ $labels.controller }}; see `pairstore host paths`."

      - alert: PairstoreHostFenced
        expr: max by (job, pair, pool) (pairstore_pool_fences) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A host is fenced from a volume in {{ $labels.pool }}; see `pairstore status`."

      - alert: PairstoreWatchdogSilent
        expr: min by (job, pair, node) (pairstore_pool_partner_watchdog_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} gets no reports from its partner's watchdog."

      - alert: PairstoreDiskFailed
        expr: max by (job, pair, pool, disk) (pairstore_disk_in_service) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Data disk {{ $labels.disk }} is out of service."

      - alert: PairstoreDataDegraded
        expr: max by (job, pair, pool) (pairstore_pool_degraded_bytes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pool }} may not survive the loss of a shelf."

      - alert: PairstoreDiskSlow
        expr: max by (job, pair, pool, disk) (pairstore_disk_slow) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Data disk {{ $labels.disk }} is much slower than the others."

      - alert: PairstoreShelfDiskFailed
        expr: sum by (job, pair, node) (pairstore_shelf_failed_disks) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot use {{ $value }} of its disks; its log names them."

      - alert: PairstoreShelfNoSpare
        expr: min by (job, pair, node) (pairstore_shelf_spare_devices and pairstore_shelf_has_devices == 1) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has no spare device to replace a failed disk."

      - alert: PairstoreShelfDown
        expr: min by (job, pair, shelf) (pairstore_pool_shelf_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shelf }} is unreachable or under repair."

      - alert: PairstorePoolFilling
        expr: |
          max by (job, pair, pool) (
            (pairstore_pool_used_bytes + pairstore_pool_reserved_bytes or pairstore_pool_used_bytes)
            / pairstore_pool_capacity_bytes
          ) > 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pool }} is {{ $value | humanizePercentage }} full."

      - alert: PairstorePoolFull
        expr: max by (job, pair, pool) (pairstore_pool_full) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pool }} refuses writes that need additional space."

      - alert: PairstoreHeadroomLow
        expr: max by (job, pair, pool) (pairstore_pool_headroom_low) > 0
        labels: {severity: critical}
        annotations:
          summary: "Overwrites of compressed volumes in {{ $labels.pool }} have used most of their headroom."

      - alert: PairstoreManyVolumesDeleted
        expr: >
          max by (job, pair, pool) (pairstore_pool_deleted_volumes)
          - max by (job, pair, pool) (pairstore_pool_deleted_volumes offset 15m) >= 20
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes of {{ $labels.pool }} were deleted within 15 minutes."

      - alert: PairstoreCommandRefusedByLocks
        expr: max by (job, node) (increase(pairstore_manager_lock_refusals_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has refused a token a command that could destroy locked data."

      - alert: PairstoreAuthenticationFailures
        expr: >
          max by (job, node) (increase(pairstore_manager_authentication_failures_total[15m])) > 20
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} gets many requests with invalid tokens."

      - alert: PairstoreTokenExpiring
        expr: max by (job) (pairstore_manager_expiring_tokens) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} tokens expire within 14 days."

      - alert: PairstoreEtcdFull
        expr: max by (job) (pairstore_manager_etcd_full) > 0
        labels: {severity: critical}
        annotations:
          summary: "etcd has reached its space quota, and refuses every change."

      - alert: PairstoreKeyRotationUnfinished
        expr: max by (job, pair) (pairstore_pool_key_rotation_pending) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A key rotation of {{ $labels.pair }} is unfinished."

      # These two counters restart at each takeover, and can be above 0 in their first sample.
      - alert: PairstoreVolumePurgedEarly
        expr: >
          max by (job, pair, pool) (pairstore_pool_early_purges_total > 0
            unless pairstore_pool_early_purges_total == pairstore_pool_early_purges_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pool }} has purged deleted volumes before their retention ended."

      - alert: PairstoreScheduleMissed
        expr: >
          max by (job, pair, pool) (pairstore_pool_overdue_schedules > 0
            or (pairstore_pool_missed_schedule_runs_total > 0
              unless pairstore_pool_missed_schedule_runs_total
                == pairstore_pool_missed_schedule_runs_total offset 1h))
        labels: {severity: warning}
        annotations:
          summary: "A snapshot schedule of {{ $labels.pool }} is overdue, or has missed a run."

      - alert: PairstoreBackupFailed
        expr: >
          max by (job, pair, pool) (pairstore_pool_backup_failures_total > 0
            unless pairstore_pool_backup_failures_total
              == pairstore_pool_backup_failures_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: "An incremental backup of {{ $labels.pool }} could not compare its snapshots."

      - alert: PairstoreReplicationLate
        expr: max by (job, pair, pool) (pairstore_pool_late_replications) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replications of {{ $labels.pool }} are behind their interval."

      - alert: PairstoreReplicationHasTwoSources
        expr: max by (job, pair, pool) (pairstore_pool_replications_with_two_sources) > 0
        labels: {severity: critical}
        annotations:
          summary: "Replicated volumes of {{ $labels.pool }} can be written at both sites."

      - alert: PairstoreLimitYielding
        expr: max by (job, pair, pool) (pairstore_pool_yielding_limits) > 0
        labels: {severity: warning}
        annotations:
          summary: "A volume of {{ $labels.pool }} exceeds its limit; `pairstore status` names it."

      - alert: PairstoreDataUnprotected
        expr: max by (job, pair, pool) (pairstore_pool_unprotected_bytes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pool }} would lose data with one more disk."

      - alert: PairstoreDataLost
        expr: max by (job, pair, pool) (pairstore_pool_lost_bytes) > 0
        labels: {severity: critical}
        annotations:
          summary: "Parts of volumes in {{ $labels.pool }} cannot be read."

      - alert: PairstoreDataDamaged
        expr: max by (job, pair, pool) (pairstore_pool_lost_rows) > 0
        labels: {severity: critical}
        annotations:
          summary: "A scrub of {{ $labels.pool }} found data that parity cannot repair."

      - alert: PairstoreLoopHung
        expr: min by (job, node) (pairstore_loop_responsive) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "An event loop of {{ $labels.node }} is unresponsive."

      - alert: PairstoreCertificateExpiring
        expr: |
          min by (job, node) (pairstore_certificate_expiry_timestamp_seconds > 0) - time()
          < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires within 90 days."

      - alert: PairstoreNodeDown
        expr: up{job=~"pairstore.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
