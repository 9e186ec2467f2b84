# For `promtool test rules`. In each test, the lasting fault starts at minute 5.
rule_files: [alerts.yml]
tests:
  - name: the partner cannot take the pool of a dead owner
    interval: 1m
    input_series:
      - series: pairstore_loop_responsive{node="b", pool="p"}
        values: 1x9
      - series: pairstore_pool_serving{node="a", pool="p"}
        values: 1x4 stale
      - series: pairstore_pool_serving{node="b", pool="p"}
        values: 0x9
    alert_rule_test:
      - {alertname: PairstorePoolOffline, eval_time: 4m, exp_alerts: []}
      - alertname: PairstorePoolOffline
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "No controller serves p; `pairstore status` gives the reason."

  - name: both controllers are down
    interval: 1m
    input_series:
      - series: pairstore_loop_responsive{node="shelf0", pool="p"}
        values: 1x9
      - series: pairstore_loop_responsive{node="manager"}
        values: 1x9
      - series: pairstore_pool_serving{node="a", pool="p"}
        values: 1x4 stale
    alert_rule_test:
      - {alertname: PairstorePoolOffline, eval_time: 4m, exp_alerts: []}
      - alertname: PairstorePoolOffline
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "No controller serves p; `pairstore status` gives the reason."

  - name: a whole pair is down, until its targets are removed
    interval: 1m
    input_series:
      - series: pairstore_loop_responsive{instance="a", pool="p"}
        values: 1x4 stale
      - series: up{instance="a"}
        values: 1x4 0x25 stale
    alert_rule_test:
      - alertname: PairstorePoolOffline
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "No controller serves p; `pairstore status` gives the reason."
      - {alertname: PairstorePoolOffline, eval_time: 34m, exp_alerts: []}

  - name: a certificate is due for renewal, and a node without TLS has none
    interval: 1m
    input_series:
      - series: pairstore_certificate_expiry_timestamp_seconds{node="a"}
        values: 7776300x9
      - series: pairstore_certificate_expiry_timestamp_seconds{node="b"}
        values: 0x9
    alert_rule_test:
      - {alertname: PairstoreCertificateExpiring, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreCertificateExpiring
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations:
              summary: "The certificate of a expires within 90 days."

  - name: the owner loses its second shelf
    interval: 1m
    input_series:
      - series: pairstore_loop_responsive{node="a", pool="p"}
        values: 1x9
      - series: pairstore_pool_serving{node="a", pool="p"}
        values: 1x9
      - series: pairstore_pool_shelf_up{node="a", pool="p", shelf="shelf0"}
        values: 0x9
      - series: pairstore_pool_shelf_up{node="a", pool="p", shelf="shelf1"}
        values: 1x4 0x4
      - series: pairstore_pool_shelf_up{node="a", pool="p", shelf="shelf2"}
        values: 1x9
    alert_rule_test:
      - {alertname: PairstorePoolOffline, eval_time: 4m, exp_alerts: []}
      - alertname: PairstorePoolOffline
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "No controller serves p; `pairstore status` gives the reason."

  - name: the partner is not ready
    interval: 1m
    input_series:
      - series: pairstore_pool_serving{node="a", pool="p"}
        values: 1x9
      - series: pairstore_pool_takeover_ready{node="a", pool="p"}
        values: 0x9
      - series: pairstore_pool_takeover_ready{node="b", pool="p"}
        values: 1x4 0x4
    alert_rule_test:
      - {alertname: PairstoreTakeoverImpossible, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreTakeoverImpossible
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "p would go offline if its owner failed."

  - name: the partner is down
    interval: 1m
    input_series:
      - series: pairstore_pool_serving{node="a", pool="p"}
        values: 1x9
      - series: pairstore_pool_takeover_ready{node="b", pool="p"}
        values: 1x4 stale
    alert_rule_test:
      - {alertname: PairstoreTakeoverImpossible, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreTakeoverImpossible
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "p would go offline if its owner failed."

  - name: checkpoints fail
    interval: 1m
    input_series:
      - series: pairstore_pool_checkpoint_blocked{pool="p"}
        values: 0x4 1x4
    alert_rule_test:
      - {alertname: PairstoreCheckpointBlocked, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreCheckpointBlocked
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "Checkpoints of p fail; `pairstore status` gives the reason."

  - name: the mirror is lost
    interval: 1m
    input_series:
      - series: pairstore_pool_mirror_state{pool="p", state="in_sync"}
        values: 1x4 0x4
      - series: pairstore_pool_mirror_state{pool="p", state="stale"}
        values: 0x4 1x4
    alert_rule_test:
      - {alertname: PairstoreMirrorStale, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreMirrorStale
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "The journal mirror of p is not in sync."

  - name: the journal fills briefly, and then stays full
    interval: 1m
    input_series:
      - series: pairstore_pool_journal_used_bytes{pool="p"}
        values: 10 10 90 90 10 90x4
      - series: pairstore_pool_journal_size_bytes{pool="p"}
        values: 100x9
    alert_rule_test:
      - {alertname: PairstoreJournalFilling, eval_time: 3m, exp_alerts: []}
      - alertname: PairstoreJournalFilling
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "Hosts write to p faster than its shelves store the data."

  - name: a journal is damaged and then repaired
    interval: 1m
    input_series:
      - {series: 'pairstore_pool_journal_damaged_ranges{node="a", pool="p"}', values: "0 1 1 0 0"}
      - series: 'pairstore_pool_journal_repaired_ranges_total{node="a", pool="p"}'
        values: "0 0 0 1 1"
    alert_rule_test:
      - {alertname: PairstoreJournalRepaired, eval_time: 2m, exp_alerts: []}
      - alertname: PairstoreJournalDamaged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "The journal of p is damaged, and no intact copy is reachable."
      - {alertname: PairstoreJournalDamaged, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreJournalRepaired
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations:
              summary: "a has repaired damage in its journal."

  - name: a watchdog stops
    interval: 1m
    input_series:
      - series: pairstore_pool_partner_watchdog_up{node="b", pool="p"}
        values: 1x4 0x4
      - series: pairstore_pool_partner_watchdog_up{node="b", pool="q"}
        values: 1x4 0x4
    alert_rule_test:
      - {alertname: PairstoreWatchdogSilent, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreWatchdogSilent
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, node: b}
            exp_annotations:
              summary: "b gets no reports from its partner's watchdog."

  - name: a data disk fails
    interval: 1m
    input_series:
      - series: pairstore_disk_in_service{disk="d0"}
        values: 1x4 0x4
      - series: pairstore_disk_in_service{disk="d1"}
        values: 1x9
    alert_rule_test:
      - {alertname: PairstoreDiskFailed, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreDiskFailed
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, disk: d0}
            exp_annotations:
              summary: "Data disk d0 is out of service."

  - name: a data disk is slow
    interval: 1m
    input_series:
      - series: pairstore_disk_slow{disk="d0"}
        values: 0x4 1x4
      - series: pairstore_disk_slow{disk="d1"}
        values: 0x9
    alert_rule_test:
      - {alertname: PairstoreDiskSlow, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreDiskSlow
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, disk: d0}
            exp_annotations:
              summary: "Data disk d0 is much slower than the others."

  - name: a shelf reports a failed disk
    interval: 1m
    input_series:
      - series: pairstore_shelf_failed_disks{node="shelf0"}
        values: 0x4 1x4
    alert_rule_test:
      - {alertname: PairstoreShelfDiskFailed, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreShelfDiskFailed
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, node: shelf0}
            exp_annotations:
              summary: "shelf0 cannot use 1 of its disks; its log names them."

  - name: a shelf has used its last spare
    interval: 1m
    input_series:
      - series: pairstore_shelf_spare_devices{node="shelf0"}
        values: 1x20 0x90
      - series: pairstore_shelf_has_devices{node="shelf0"}
        values: 1x110
      - series: pairstore_shelf_spare_devices{node="files"}
        values: 0x110
      - series: pairstore_shelf_has_devices{node="files"}
        values: 0x110
    alert_rule_test:
      - {alertname: PairstoreShelfNoSpare, eval_time: 60m, exp_alerts: []}
      - alertname: PairstoreShelfNoSpare
        eval_time: 100m
        exp_alerts:
          - exp_labels: {severity: warning, node: shelf0}
            exp_annotations:
              summary: "shelf0 has no spare device to replace a failed disk."

  - name: one controller loses a shelf
    interval: 1m
    input_series:
      - series: pairstore_pool_shelf_up{node="a", shelf="shelf0"}
        values: 1x9
      - series: pairstore_pool_shelf_up{node="b", shelf="shelf0"}
        values: 1x4 0x4
    alert_rule_test:
      - {alertname: PairstoreShelfDown, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreShelfDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, shelf: shelf0}
            exp_annotations:
              summary: "shelf0 is unreachable or under repair."

  - name: a pool passes 80%
    interval: 1m
    input_series:
      - series: pairstore_pool_used_bytes{pool="p"}
        values: 80x4 85x4
      - series: pairstore_pool_capacity_bytes{pool="p"}
        values: 100x9
    alert_rule_test:
      - {alertname: PairstorePoolFilling, eval_time: 4m, exp_alerts: []}
      - alertname: PairstorePoolFilling
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "p is 85% full."

  - name: a pool is full, and a limit yields
    interval: 1m
    input_series:
      - series: pairstore_pool_full{node="a", pool="p"}
        values: 0x4 1x4
      - series: pairstore_pool_yielding_limits{node="a", pool="p"}
        values: 0x4 2x4
      - series: pairstore_pool_headroom_low{node="a", pool="p"}
        values: 0x5 1x3
    alert_rule_test:
      - {alertname: PairstoreHeadroomLow, eval_time: 5m, exp_alerts: []}
      - alertname: PairstoreHeadroomLow
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "Overwrites of compressed volumes in p have used most of their headroom."
      - {alertname: PairstorePoolFull, eval_time: 4m, exp_alerts: []}
      - {alertname: PairstoreLimitYielding, eval_time: 4m, exp_alerts: []}
      - alertname: PairstorePoolFull
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "p refuses writes that need additional space."
      - alertname: PairstoreLimitYielding
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "A volume of p exceeds its limit; `pairstore status` names it."

  - name: a replica is late, and is then promoted beside its source
    interval: 1m
    input_series:
      - series: pairstore_pool_late_replications{node="a", pool="p"}
        values: 0x4 2x20
      - series: pairstore_pool_replications_with_two_sources{node="a", pool="p"}
        values: 0x9 1x4 0x10
    alert_rule_test:
      - {alertname: PairstoreReplicationLate, eval_time: 5m, exp_alerts: []}
      - alertname: PairstoreReplicationLate
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "2 replications of p are behind their interval."
      - {alertname: PairstoreReplicationHasTwoSources, eval_time: 9m, exp_alerts: []}
      - alertname: PairstoreReplicationHasTwoSources
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "Replicated volumes of p can be written at both sites."
      - {alertname: PairstoreReplicationHasTwoSources, eval_time: 16m, exp_alerts: []}

  - name: volumes are deleted and purged, and a schedule is late
    interval: 1m
    input_series:
      - series: pairstore_pool_deleted_volumes{node="a", pool="p"}
        values: 5x19 30x100
      - series: pairstore_pool_early_purges_total{node="a", pool="p"}
        values: 0x19 1x100
      - series: pairstore_pool_overdue_schedules{node="a", pool="p"}
        values: 0x4 1x4 0x100
      - series: pairstore_pool_missed_schedule_runs_total{node="b", pool="p"}
        values: _x20 2x100
    alert_rule_test:
      - {alertname: PairstoreManyVolumesDeleted, eval_time: 19m, exp_alerts: []}
      - alertname: PairstoreManyVolumesDeleted
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "25 volumes of p were deleted within 15 minutes."
      - {alertname: PairstoreVolumePurgedEarly, eval_time: 19m, exp_alerts: []}
      - alertname: PairstoreVolumePurgedEarly
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "p has purged deleted volumes before their retention ended."
      - {alertname: PairstoreVolumePurgedEarly, eval_time: 90m, exp_alerts: []}
      - {alertname: PairstoreScheduleMissed, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreScheduleMissed
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "A snapshot schedule of p is overdue, or has missed a run."
      - {alertname: PairstoreScheduleMissed, eval_time: 15m, exp_alerts: []}
      - alertname: PairstoreScheduleMissed
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "A snapshot schedule of p is overdue, or has missed a run."
      - {alertname: PairstoreScheduleMissed, eval_time: 90m, exp_alerts: []}

  - name: an incremental backup fails
    interval: 1m
    input_series:
      - series: pairstore_pool_backup_failures_total{node="a", pool="p"}
        values: 0x19 3x100
    alert_rule_test:
      - {alertname: PairstoreBackupFailed, eval_time: 19m, exp_alerts: []}
      - alertname: PairstoreBackupFailed
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "An incremental backup of p could not compare its snapshots."
      - {alertname: PairstoreBackupFailed, eval_time: 90m, exp_alerts: []}

  - name: data is written without parity
    interval: 1m
    input_series:
      - series: pairstore_pool_unprotected_bytes{pool="p"}
        values: 0x4 4096x4
    alert_rule_test:
      - {alertname: PairstoreDataUnprotected, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreDataUnprotected
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "p would lose data with one more disk."

  - name: a repair does not end
    interval: 1m
    input_series:
      - series: pairstore_pool_degraded_bytes{pool="p"}
        values: 4096x20
    alert_rule_test:
      - {alertname: PairstoreDataDegraded, eval_time: 10m, exp_alerts: []}
      - alertname: PairstoreDataDegraded
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "p may not survive the loss of a shelf."

  - name: data cannot be read until it is overwritten
    interval: 1m
    input_series:
      - series: pairstore_pool_lost_bytes{pool="p"}
        values: 0x4 512x4 0x4
    alert_rule_test:
      - {alertname: PairstoreDataLost, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreDataLost
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "Parts of volumes in p cannot be read."
      - {alertname: PairstoreDataLost, eval_time: 12m, exp_alerts: []}

  - name: a host stays fenced until an operator lifts the fence
    interval: 1m
    input_series:
      - series: pairstore_pool_fences{pool="p"}
        values: 0x4 1x4 0x4
    alert_rule_test:
      - {alertname: PairstoreHostFenced, eval_time: 5m, exp_alerts: []}
      - alertname: PairstoreHostFenced
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, pool: p}
            exp_annotations:
              summary: "A host is fenced from a volume in p; see `pairstore status`."
      - {alertname: PairstoreHostFenced, eval_time: 12m, exp_alerts: []}

  - name: a scrub finds lost rows
    interval: 1m
    input_series:
      - series: pairstore_pool_lost_rows{pool="p"}
        values: 0x4 1x4
    alert_rule_test:
      - {alertname: PairstoreDataDamaged, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreDataDamaged
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, pool: p}
            exp_annotations:
              summary: "A scrub of p found data that parity cannot repair."

  - name: one event loop hangs
    interval: 1m
    input_series:
      - series: pairstore_loop_responsive{node="a", pool="p"}
        values: 1x4 0x4
      - series: pairstore_loop_responsive{node="a", pool="q"}
        values: 1x9
    alert_rule_test:
      - {alertname: PairstoreLoopHung, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreLoopHung
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations:
              summary: "An event loop of a is unresponsive."

  - name: a node exits
    interval: 1m
    input_series:
      - series: up{job="pairstore", instance="a"}
        values: 1x4 0x4
      - series: up{job="other", instance="b"}
        values: 0x9
    alert_rule_test:
      - {alertname: PairstoreNodeDown, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreNodeDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: pairstore, instance: a}
            exp_annotations:
              summary: "Prometheus cannot scrape a."

  - name: a controller is impaired briefly, and then stays so and loses its journal
    interval: 1m
    input_series:
      - series: pairstore_pool_network_impaired{node="a", pool="p"}
        values: 0x1 1 0x1 1x4
      - series: pairstore_pool_mirror_impaired{node="b", pair="x", pool="p"}
        values: 0x1 1 0x1 1x4
      - series: pairstore_pool_journal_failed{node="a", pool="p"}
        values: 0x4 1x4
    alert_rule_test:
      - {alertname: PairstoreControllerImpaired, eval_time: 4m, exp_alerts: []}
      - {alertname: PairstoreMirrorImpaired, eval_time: 4m, exp_alerts: []}
      - {alertname: PairstoreJournalFailed, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreControllerImpaired
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations:
              summary: "The network of a loses or delays packets."
      - alertname: PairstoreMirrorImpaired
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, pair: x}
            exp_annotations:
              summary: "The pair link or a mirror of x is lossy or slow."
      - alertname: PairstoreJournalFailed
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations:
              summary: "The journal file of a is lost or cannot be written."

  - name: a host loses its path to one controller
    interval: 1m
    input_series:
      - series: pairstore_pool_hosts_without_path{controller="a", pool="p"}
        values: 0x1 1 0x1 1x4
      - series: pairstore_pool_hosts_without_path{controller="b", pool="p"}
        values: 0x9
    alert_rule_test:
      - {alertname: PairstoreHostPathDown, eval_time: 4m, exp_alerts: []}
      - alertname: PairstoreHostPathDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, controller: a}
            exp_annotations:
              summary: "A host has no path to a; see `pairstore host paths`."

  - name: tokens and keys
    interval: 1m
    input_series:
      - {series: 'pairstore_manager_lock_refusals_total{node="m"}', values: 0x9 1x200}
      - {series: 'pairstore_manager_authentication_failures_total{node="m"}', values: 0+1x29 100x9}
      - {series: 'pairstore_manager_expiring_tokens{node="m"}', values: 0x9 2x9}
      - {series: 'pairstore_manager_etcd_full{node="m"}', values: 0x9 1x9}
      - {series: 'pairstore_pool_key_rotation_pending{pair="p", pool="q"}', values: 1x100}
    alert_rule_test:
      - {alertname: PairstoreCommandRefusedByLocks, eval_time: 9m, exp_alerts: []}
      - alertname: PairstoreCommandRefusedByLocks
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, node: m}
            exp_annotations:
              summary: "m has refused a token a command that could destroy locked data."
      - {alertname: PairstoreCommandRefusedByLocks, eval_time: 80m, exp_alerts: []}
      - {alertname: PairstoreAuthenticationFailures, eval_time: 29m, exp_alerts: []}
      - alertname: PairstoreAuthenticationFailures
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: warning, node: m}
            exp_annotations:
              summary: "m gets many requests with invalid tokens."
      - {alertname: PairstoreTokenExpiring, eval_time: 9m, exp_alerts: []}
      - alertname: PairstoreTokenExpiring
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "2 tokens expire within 14 days."
      - {alertname: PairstoreEtcdFull, eval_time: 9m, exp_alerts: []}
      - alertname: PairstoreEtcdFull
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "etcd has reached its space quota, and refuses every change."
      - {alertname: PairstoreKeyRotationUnfinished, eval_time: 59m, exp_alerts: []}
      - alertname: PairstoreKeyRotationUnfinished
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: warning, pair: p}
            exp_annotations:
              summary: "A key rotation of p is unfinished."
