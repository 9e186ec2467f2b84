# Fifth review of replaced tests

This is model-reviewed: a model that had not written the changes read every change to an existing test, harness file or script from b14e4dfb on.
It did not repeat the runs of [8003](bugs/8003-tests-that-failed-now-and-then.md). The tables omit new cases, moved code, and changes that only add an assertion.

## Up to bf285f6a

| Test | Verdict | Reason |
|---|---|---|
| `test_handovers_without_a_checkpoint_keep_the_log` and its two siblings | Justified, but **weaker** | See [below](#handovers-without-a-checkpoint). |
| `nvme/reads_wait_for_full_journal`, `nvme/writes_on_many_queues_get_path_errors` | Justified, and as strict for their bugs | Their initiator cannot follow a takeover, which is correct after a stall. Their loads and verdicts are unchanged. They no longer notice if that load itself stalls the owner for 0.5 to 5 s. |
| `test_policer_under_heavy_load_moves_no_pool` | Justified, but **weaker** | The peer timeout and the comparison of epochs are unchanged, so a policer that moves a pool through the network's detection still fails it. A thread that the policer stalls for less than 5 s no longer does. That one failure came from the test machine is an inference. The default cannot return while such a stall fails CI. |
| `test_journals_from_before_the_last_checkpoint_keep_the_pool_offline` | As strict for its case | It requires the same reason, and the same data after the intact journal returns. The changes only remove events that give another reason. It no longer shows that a gateway continues across that outage. |
| `test_mounted_device_is_not_resumed_on_other_contents` | As strict | The second disconnect follows both refusals, and precedes the comparison of the contents. It is the documented procedure. The kernel's race was shown, but not that it caused CI's hang. |
| `test_giveback_waits_for_a_host_that_booted_during_the_repair` | Justified, with a later limit | The 60 s for the giveback now start when the guest has both paths. No giveback may come earlier. |
| `manager/release_runs_twice_after_timeout` | Stricter | It requires status 504, without which it had passed without its case. |
| `manager/restored_etcd_denies_existing_volume` | Stricter | It holds the intent, and asserts that etcd has it at the backup. |
| `clients/earlier_fence_refuses_later_holder_after_takeover` | Still an expected failure | Its bug now shows at an earlier write, so the script no longer reaches its takeover. |
| NVMe's `compare_and_write` of the simulated host | **Eased**, and restored | It accepted ANA Inaccessible as a miscompare in every test. Only the new heartbeat test, which meets a cutover, now allows that. |
| `test_larger_devices_add_capacity` | As strict | The former capacity included the parity reserve. It requires 1.48 times the capacity of equal disks instead of 1.27, and still writes to within 2 MiB of its limit. |
| Five tests that accept null for `degraded_bytes` or `unprotected_bytes` | As strict | Status used to report 0 where it now reports null. The two waits still need a positive count. |
| `test_discard_unblocks_a_pool_whose_lost_blocks_fill_its_segments` | As strict | It kills the gateway only after it has failed. |
| `test_backup_whose_reads_fail_leaves_no_image` | As strict | Its wrapper skips the script's new size query, so the snapshot is still deleted between the map and the reads. |
| `tests/compatibility` | Stricter | Every case of 6cec25df remains, and most also run with release 0.2.0. |

### Handovers without a checkpoint

The tests were wrong: their load filled an eighth of the journal in about a second, after which a handover waits for the checkpoint that they prevent.
They still throttle the shelves to 4 KiB/s, hand over, lose both journals and check the whole history, with the same hosts, request rate and number of hot blocks. So they meet their case.

They are weaker in two ways. The recorded writes are single sectors, so only the background load has whole blocks. And they no longer run with the default timeouts and speed comparison.
Neither was restored, because either would bring back a failure that is not the product's. As before, they do not assert that no checkpoint completed.

## Up to 10b8bc87

| Test | Verdict | Reason |
|---|---|---|
| `test_record_of_a_newer_release_keeps_the_pool_offline`, through `append_record` | As strict | The record now follows the last one of the chain instead of overwriting a later one. The pool must still stay offline with the same reason. |
| `store/unmappings_outgrow_metadata_space` | Justified | The new limit of fences may end its rounds, but no other refusal, and not with `--control`. It is no longer an expected failure, and any checkpoint obstacle fails it. |
| `disks/overwritten_lost_fragments_block_drain` | Stricter | It is no longer an expected failure. Only the extended tests run it. |
| `GatewayFailoverTest` | As strict | Its fixture has a base class, and its gateways have the same identities. |

`DestinationRefusesACloneWithItsOwnAddressAndHostIdentifier` replaced a test that asserted the refusal under `--allow-multiple-addresses`, which was [the bug](bugs/8850-a-destination-refused-the-only-machine.md). A further model read that change. The new test has the same
60 s and assertions, and a second one covers the former set-up.
