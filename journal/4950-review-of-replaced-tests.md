# Review of replaced tests

A model that had not written the changes reviewed them by reading. It built and ran nothing, so every figure here is the author's.
It compared `tests/`, `spec/` and `scripts/test.sh` at 6cec25df and 9872c4f3. Of the 377 edited reproducers, it read those whose numeric constants or
count of assertions, raises and returns had changed. Of their merged support code, it compared only the clusters' default settings.

A test may be replaced only if it is wrong or the design has outdated it, and then by one as strict.

## Tests that failed and were then changed

| Test | Verdict | Reason |
|---|---|---|
| `NeighbourTest.DeepQueueOfLargeReadsYieldsOnlyWhileADatabaseIsActive`, now `LargeReadTest` | Justified | The old test was wrong: it fails 8 of 20 seeds at 6cec25df, and 7 after the changes (4102). The same episode and limits now apply to the median of 15 seeds. That detects a limit that most episodes miss more reliably, and one that a minority misses less reliably. About a quarter miss the latency limit, before and after. |
| `hide_data_from_partner` in `readiness_test.cc` | As strict | The set-up did not establish its precondition, and now asserts it. |
| The driver of `ProtectionFaultTest` | As strict | `volume_move.h` requires `finish_move` after `run_move`, and `MoveRunner` calls it. Seeds and assertions are unchanged. |
| `DiscardTest.EmptiesTheTableOfPartialBlocks` | Stricter | It expected the loss of written sectors. It now checks each block's exact mask. |
| `MutationTest.AGroupHasOneCopyIfTheSpareSkipsItBeforeItIsDurable` | As strict | It waits for the state that 5 ms used to give. |
| `next_lap_defeats_parity_repair.py` | As strict | Waiting for journal space is the fix. Its verdict is unchanged. |
| `test_deployed_script_measures_a_scan_and_the_other_protocols` | As strict | Its pool is larger, so that the volume holds the scan's queue. It injects no fault. |

## Weaker at first, and corrected

| Test | What was lost | Correction |
|---|---|---|
| The first replacement of the `NeighbourTest` above | The pooled p90 of 8 episodes passed with 79 slow reads in one of them, and had no baseline. | 17d3812e |
| The simulator's fixed seeds | Half of those with `journal.sync` used local logs, which are not the default. | e0d89faa gives local logs their own range. |
| `test_old_pair_that_refuses_an_overlap_gets_other_revocations`, deleted | A refused host record must not keep other revocations from a pool. | `test_refused_host_record.py` |

## Still weaker

| Test | What is lost |
|---|---|
| `default_export_reaches_another_volume.py` | The protection itself, for a changed symbolic link. It is a known issue since 273ce25e. |
| `write_retried_on_second_gateway_lands_late.py` and its variants | The protection itself, on a shared volume with `--allow-duplicate-writes`. It is a known issue since 273ce25e. |
| `test_reservations_work_if_the_partner_is_upgraded_during_a_resync`, deleted | It checked that the feature level rises if the partner is upgraded during a resync, which also applies from level 4 to 5. |
| `upgrade_needs_space_for_journal_copy.py`, deleted | It checked a fixed bug with a stored journal of 0.1.0 in a small file system. |
| `test_replay_keeps_the_released_results` | It no longer asserts that the gateway of 0.1.0 prevents `volume delete` after the replay. |
| The aged stores of 0.1.0, f8caeae and b565d36 | They have a quarter of the size and one seed instead of two. The pool of f8caeae has 3,072 snapshots instead of 8,192. |
| Users of `make_pattern` and `HourlySnapshots` | A block's eight sectors are equal, so a sector at the wrong offset within its block passes. |

## As strict

- The tests that the [writer rules](4400-one-writer-by-construction.md) have outdated, except the two above. Each successor asserts the refusal, or that the resend succeeds and nothing follows it.
- `continuous_reads_fail_new_write.py` and `move_between_gateways_refuses_only_writer.py` share their volume, keep their workloads, and must now pass.
- The other tests of earlier releases. Their stored data is still checked, and 6cec25df runs live.
- The changes for `--purge`, the catalog model's origins, the second-miss read cache, the front-end threads, wide stripes and named features.
- `test_nbd_disconnects.py` runs `never` and `always` instead of `auto` and `always`. In a gateway, `auto` differs from `always` only in the thread limit.
- Scripts of open bugs are now `extended`, so CI does not notice when one is fixed. A failed set-up is no longer repeated, which is stricter.

## Review of the new paths

It looked only for lost writes and wrong answers, and found no sequence of events that causes one.

| Path | What makes it safe |
|---|---|
| Forwarding | Each shelf answers the controller after its own durable write. Data is written only with the controller's request, under the same session token and transfer ID. A shelf with a pending write of an earlier lap gets no other. A shelf of 6cec25df lacks `can_forward_log`. |
| Whole reads | The plan pins the view and the ring's tail in the iteration of its lookup. The thread replies only after the commit and a later ownership check. Closing the store waits for every thread. |
| Read cache and read-ahead | Both find blocks by address, and verify them against the checksum of the read's own pointer. |
| Prepared writes | The loop compares the epoch, lineage and algorithm. Only a Write is prepared, and NVMe computes its digest from the plaintext. |
| Overlapping checkpoints | The successor cannot finish or fail before its predecessor is released. Prefetched victims were closed in the view that selected their live blocks. |
| Host cache | An update sends only its own bucket, but leaves the state pending, so a complete synchronization follows. The cache is emptied after an interruption of etcd, and every minute. |

It did not review local logs, wide stripes, the comparison of the controllers' speeds, or the product code of the writer rules and of protection.
