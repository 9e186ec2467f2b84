# Third review of replaced tests

This is model-reviewed: a model that had not written the changes read every change to an existing test, harness file or script between 2973aad4 and 18c155e9, and later changes to the tests that are new in that range.
It ran no test, so the figures are the authors'. No simulator invariant changed. No limit or seed of a fault test that 2973aad4 had was eased.

| Test | Verdict | Reason |
|---|---|---|
| `WritesThatTheDisksDrainIn8SecondsWaitLessThan13`, new | **Eased**, and partly restored | Its limit was 12 s until a change of the design raised the result [from 10.1 to 12.4 s](6202-a-minimum-rate-for-paced-writes.md#options). 7467af88 raised it to 15 s without saying so, and cd2a4e3c lowered it to 13 s after this review. The code without the fix took 15.8 s. |
| `RareLateReadIsHedgedWithoutTheOtherReadsOfItsDisk`, new | **Eased**, and partly restored | It failed with 72 ms against 50, and 755cef2c lowered its late reads from 10 to 6 without saying so. Since cd2a4e3c it has 9, and exempts the last read, which is the one that failed. The cause is [not verified](6201-hedging-on-saturated-disks.md). |
| `FrequentLateReadsAddLessThan5PercentToTheLoad`, new | Holds for one sequence | With its late reads shifted by one, the result is 10.5%. The test keeps the sequence that passes. |
| `ComparisonReadsOnlyThePagesNearTheChanges`, new | Justified, but weaker | A first bound of 150 pages became 200, because the code [reads 152](6600-page-stamps-bound-a-comparison.md). It injects no fault, and a full scan reads over 1,200. |
| Every `volume create` of the harness | Justified, but weaker | `--compression off` keeps the earlier tests as they were, so they do not test the default. In CI, only `test_compression.py` and PostgreSQL's storage faults check compressed data on real processes. That leaves out the fault suite, rebuilds, scrubs, moves, replication, upgrades, NVMe and iSCSI. The store's unit tests, 220 fixed seeds and three directed tests cover faults, moves and replication in simulation. |
| `wait_for_repair` on the tests' FUSE file system | Justified, but weaker | After timeouts, it accepts `slow`. Only an online disk has that state, and `degraded_bytes` must still be 0. These tests no longer show that such a disk returns to full use. |
| `test_locked_snapshots_survive_every_destructive_command` | Justified, but weaker | A drain moves the deleted volume. The checks of locks are unchanged, but no test is left for `pair remove` naming deleted volumes, or for their undeletion after `pair add`. |
| `test_move_waits_while_an_nvme_host_reconnects` | Justified, but weaker | It expects a wait instead of a refusal. It no longer runs `pair drain`, which only an `extended` test runs under such hosts. |
| The other five tests and reproducers of moves under NVMe and iSCSI hosts | As strict | They require that the move waits for the named host, or that the volume arrives after the logout. |
| `test_pair_is_not_removed_while_a_source_needs_its_record_of_a_move` | As strict | `--purge` leaves the drain nothing to move, as before. The refusal and its end are checked as before. |
| `PagedComparisonsMatchTheModel` | As strict | The former case runs without page stamps, and a second one with them. |
| The set-up of `test_log_transfer.py` | As strict | After a timeout, it stops the checkpoints at 86% instead of 90%. The faults still start above 90%, under the same limits. |
| `test_format_refuses_devices_with_other_contents`, `get_open_flags` | As strict | Each removes a race with another process, and keeps its assertions. |
| Two cases of `ConnectionPlacerTest` | Justified, but weaker | They follow a new policy, and inject no fault. One has half the connections and allows a further move. The other has 60% of its former load, which no case now has. Their counts remain exact. |
| `test_pgbench_through_moves`, new and `extended` | Justified, but weaker | 52625bbe waits for 100 commits in each phase instead of 500, as the earlier tests with emulated guests do. The data checks are unchanged. |
| `test_repeated_requests.py`, `test_volume_that_is_deleted_under_its_writer_returns_whole`, `StopsWhenNoHostWaits` | As strict | The first two ignore the new `logical_bytes` where they ignored `used_bytes`. The third follows a renamed constant. |
| The simulator's data | As strict | Two thirds of the writes are compressible in all seeds, and every byte is still verified. Only compressed seeds draw further random numbers. |
| `test_compression.py`, `CompressedSpaceTest`, `QueuedLinkTest` and the compressed seeds of `LogStoreRandomTest`, all new | As strict | Their changes follow the gateway's request size, the larger headroom, a shorter timeout, and the pool's accounting of the map. |
| `abrupt_cap_of_all_shelves_pauses_hosts.py` | Stricter | It was expected to fail and must now pass, though only among the `extended` tests. |
