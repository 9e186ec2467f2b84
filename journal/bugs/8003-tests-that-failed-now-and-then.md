# Tests that failed now and then

[8000](8000-bench-held-no-claim-before-its-first-write.md), [8001](8001-a-giveback-before-udev-had-added-the-path.md) and [8002](8002-a-disconnect-left-a-request-queued.md) have the others.
The repetitions ran at load averages of mostly 60 to 130 on 32 cores.

| Test | Cause | Change |
|---|---|---|
| `manager/restored_etcd_denies_existing_volume` | It paused two shelves to hold a resize, but local logs commit without them. | The etcd proxy holds the manager after its intent. 30 runs passed. |
| `manager/release_runs_twice_after_timeout` | It paused shelves too, and never checked for status 504, so it passed without its case. No other test held a commit of local logs by pausing shelves. | The partner stalls as well, after the intent, and the script requires status 504. 30 runs passed. |
| `test_journals_from_before_the_last_checkpoint_keep_the_pool_offline` | A stall of 0.5 s resyncs the mirror, which gives it a new journal ID. And an idle gateway causes a commit at a random time, which followed the checkpoint in 1 of 170 runs. Both give another reason. No pool came online in any of these runs. | Timeouts that tolerate a stall, and the gateway stops before the checkpoint. 60 runs passed. |
| `test_handovers_without_a_checkpoint_keep_the_log` | Its load filled an eighth of the journal in about a second. From there on, a handover waits for the throttled checkpoint, and the journal fills. Beside 12 busy loops on one core, a speed comparison also took the pool, after which the mirror cannot return without a checkpoint. | A journal of 256 MiB, and hot blocks of 512 bytes at the same request rate: it ends at 2 to 5%, also beside 10 busy loops. No speed comparison, and timeouts that tolerate a stall. 30 runs passed. A slow local log can still make the mirror stale. The two other tests of `test_power_loss.py` that request such a handover have the same settings. |
| `nvme/reads_wait_for_full_journal`, `nvme/writes_on_many_queues_get_path_errors` | A stall of the owner of 0.5 s repeats "the target closed the queue" in both. The partner takes over, as it should, and their initiator does not reconnect. | Timeouts that tolerate a stall. Each passed 30 runs. |
| `store/shared_read_waits_for_full_journal` | Local logs do not pad records. | It already selects the disk log. 30 runs passed. |
| `clients/earlier_fence_refuses_later_holder_after_takeover` | Its [open bug](3320-open-an-earlier-fence-refuses-a-later-holder.md) now shows one write earlier, in every run. | That counts as the bug if `volume unfence` then admits the write. |
| `test_discard_unblocks_a_pool_whose_lost_blocks_fill_its_segments` | A failure left its writer thread blocked, which hung the run. | A failure kills the gateway. The [store's open case](4404-a-reclaim-used-the-last-free-segments.md#open) is unchanged, and did not show in 30 runs. |
| `test_policer_under_heavy_load_moves_no_pool` | [One failure](../6304-what-remains-after-forty-pairs.md#open) was the watchdog's alert for a stalled thread. | A fixed `watchdog.hang_timeout`. The network's detection is unchanged. 30 runs passed. |

## Not repeated

| Test | Attempt |
|---|---|
| `test_holder_survives_a_power_loss_and_releases_on_its_other_path` | 30 runs passed. So did 131 takeovers in two guests with a reservation and two readers, after each of which multipathd answered. A request that stays queued, as in 8002, would block a reload without a command timeout, but nothing shows that it did. |
| `test_policer_under_heavy_load_moves_no_pool`, with the owner "impaired" | 10 runs on two cores with 6 busy loops passed, as did the 30 above. |
| `test_repeated_hangs_stop_moving_the_pool`, `test_frozen_or_silent_owner_is_never_waited_for[frozen]` | 30 runs of each passed, unchanged. |
