# Fourth review of replaced tests

This is model-reviewed: a model that had not written the changes read every change to an existing test, harness file or script from 18c155e9 on.

## Up to 6f03c94e

| Test | Verdict | Reason |
|---|---|---|
| `start_move_and_wait_for_commit` | **Eased**, and restored | See [below](#the-set-up-of-a-committed-move). |
| `test_file_that_is_replaced_under_an_idle_shelf_is_reported` | Justified | It waits for the shelf's reason instead of reading it once. The owner and the shelf notice the removal independently, and no document promises an order. The reason and the repair are still required. |
| `OPEN_BUG_SEEDS` | **Eased**, and restored | 8232c020 took seed 1000127 out of the fixed seeds, as an open bug. The bug [is fixed](bugs/6803-seed-1000127.md), and the list is gone. |
| `test_move_waits_while_an_nvme_host_reconnects` | As strict | Its host now leaves both controllers, as the documented rule requires. |
| The record check's mobile volumes and killed clients | Justified, but weaker | They wait for a client's first reply, so no move or kill meets a client that is still connecting. |
| `WritesThatTheDisksDrainIn8SecondsWaitLessThan13` | **Still eased** | With its first limit of 12 s it fails, with 12.41 s. The product promises 15 s. |
| `RareLateReadIsHedgedWithoutTheOtherReadsOfItsDisk` | **Still eased** | Without the exemption of its last read it fails, with 72 ms against 50. It passes with all ten late reads if 1,999 ordinary reads follow, which confirms that the end of the load is the cause. So a late read at the end of a load is hedged later than the test first required. |

### The set-up of a committed move

About 30 tests hold a move between its commit and its end. One of them failed once, because the move's state was not `committed`, and 8232c020 made that assertion a wait.
A wait would have hidden a destination that serves before the source has committed. It also could not help, because no later state returns to `committed`.

The set-up had to throttle the source before a copy of 2.6 s had ended. With a delay before that step, the old set-up gave:

| Delay | `move list` |
|---|---|
| None, 120 runs; 1 and 1.5 s | `committed` |
| 1.8 s | Empty: the move had ended |
| 2 to 3 s, 9 runs | Empty at an earlier step |

It now throttles the destination before the move starts, and lifts that once the source is throttled, so the move cannot pass. It reached `committed` after each of eight delays from 0 to 20 s, and asserts that state at once again.

## After 6f03c94e

No simulator invariant changed, and no limit or seed of an existing fault test.

| Test | Verdict | Reason |
|---|---|---|
| `test_giveback_stops_halfway`, `retried_compare_and_write_miscompares.py` | As strict | Each waits for the state that it had slept for, so the fault cannot come too early. |
| `MoveComparisonTest` | Stricter | Its successors also cover NVMe, `--ignore-host-paths` and an unmapped host. At first they did not check that the host writes after the cancellation, which is restored. |
| `RefusesAChangedJournalSize` | As strict | A journal can now be resized. The case checks the home owner, and `ControllerReturnsWithTheFormerSize` the size. |
| `shared_read_waits_for_full_journal.py`, `extended` | Justified, but weaker | Its set-up needs the disk log's padding, so it does not cover local logs. |
| `ThreadedReplicationFaultTest`, now `LaneFaultTest` | Stricter | It has the same seeds, and requires that the new threads copy. |
| `test_pair_is_replaced_under_three_protocols`, `extended` | As strict | Its body has moved. It still asserts no pause. At a load average near 100, one run of 6f03c94e paused NVMe for 1.0 s and iSCSI for 2.0 s. |
| `MemoryPoolClient` of `LoadHostTest` | As strict | It fills a read's buffer at the reply, as the real client does, and plants the same defects. |
| `FullJournalCrashTest`, new | Weaker than the promise | Its limit is 16 s and not 15. The known issues list that pause. |

## The changes of `src`

The same model read them for lost data and wrong answers, and found none. It ran no simulator seed.

| Change | What the argument rests on |
|---|---|
| Threads store mirrored appends beyond the head, in any order | The loop verifies each record's checksum and link before it acknowledges. The window excludes live and retained bytes, and closes before a takeover. |
| The journal's resize | A seal needs a recovered ring without data, and no file is replaced before two shelves have the seal. By hand, a pair that was upgraded from 6cec25df grew, shrank and lost both controllers under verified load, with no mismatch. |
| Compression during the previous checkpoint | The batch is reordered only after its partial blocks are assembled, and a damaged block still fails its checkpoint. |
| A takeover that shortens an epoch clears `are_mirrored_records_committed` | Receipts of commits still count as evidence. |
| No backlog limit with a mirror that is in sync | Commits then wait for the mirror. |
| The prefetch of the block map | It holds the pin of its checkpoint. |
