# Failures of later complete runs

| Test | Cause | Change |
|---|---|---|
| `test_format_refuses_devices_with_other_contents` | A concurrent test's new mount namespace copied its mount, which kept the device busy. A loop of `unshare --mount` reproduces it. | It mounts in a private namespace, and passed 20 of 20 runs beside that loop. |
| `disks/abandoned_rebuild_counts_as_complete` | The pool correctly found the FUSE shelf slow, and its probes then passed only by chance. | `slow` counts as repaired on such a shelf. |
| `test_pool_leaves_a_lossy_owner[no-sync]` | A bug: [a group overtook another](../6001-accepted-losses-and-overtaken-groups.md#a-group-that-overtakes-another). | Fixed in recovery |
| `test_stale_mirror_reads_only_missing_records` | While checkpoints completed, the pacer held the journal between 82 and 89%. | The set-up stops them at 86%, and then waits for 90%. |
| `test_repeated_hangs_stop_moving_the_pool` | A bug: the hangs stopped the owner's speed probes, and that verdict moved the pool. | A round beside a hang does not count. No test forces that coincidence. |
| `test_every_request_has_one_outcome` | The new `logical_bytes` changes at checkpoints. The test took that for a restore's effect, and the real restore for a second one. | It is ignored, as `used_bytes` is. |
| `test_move_waits_while_an_nvme_host_reconnects[True]` | The host left only one of its two controllers. The test passed only if the first connection was shorter than a heartbeat: with 0.3 s, 48 of 48 runs failed. | The host leaves both. |
| `manager/recreated_host_inherits_mapping_of_reverted_move` | Its set-up read the move's state once, as soon as the destination listed the volume. The state that it saw was not printed. | A wait for `committed`, which [did not help](../7700-fourth-review-of-replaced-tests.md#the-set-up-of-a-committed-move) and was replaced |

## Unexplained

| Test | What is known |
|---|---|
| `nvme/writes_on_many_queues_get_path_errors`, once at a load average of 140 | The target closed the queue, as for `reads_wait_for_full_journal` in [5801](5801-failures-of-complete-runs.md). 18 further runs passed. A failed reproducer now prints its controllers' logs. |
| `test_policer_under_heavy_load_moves_no_pool` | The earlier failure did not recur in 32 runs. One of them, at a load average of 185, had a takeover after a watchdog's alert. |
| `test_giveback_waits_for_a_host_that_booted_during_the_repair`, once at a load average of 200 | The controllers had finished their part. The run was stopped before it printed the error. |
| `test_repeated_hangs_stop_moving_the_pool` and `test_frozen_or_silent_owner_is_never_waited_for[frozen]`, once | Other tenants took 44% of the VM's CPU time soon afterwards, and a sync took 2.3 s. The run was stopped before it printed the errors. |
| `test_pgbench_over_nvme`, once at a load average of 150 | After the owner was frozen, the pool moved in 0.3 s and the emulated guest left the old path, but did not reach 100 commits in 60 s. Its start had taken 140 s. |
| `test_holder_survives_a_power_loss_and_releases_on_its_other_path`, once at a load average of 120 to 200 | After the last takeover, the guest's multipathd began a reload of the map and answered nothing for 5 minutes. The guest's kernel reported no command timeout, which suggests that the target held no command. The same sources had passed the complete run before, and 16 concurrent copies did not reproduce it. |
