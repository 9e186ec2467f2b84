# Failures of complete test runs

| Test | Cause | Change |
|---|---|---|
| `test_journals_from_before_the_last_checkpoint_keep_the_pool_offline` | The other pool committed a manager's record just before the kill, and so met the [limit of restored journals](../4302-two-journals-restored-from-a-copy.md). A write at that moment reproduces the message. | Both pools have a checkpoint after the copy, and both must be offline. |
| Two tests of `test_devices.py` | Every shelf of both clusters completed no I/O for over 2 s, three times in the same 8 s. That points to the machine's disk. | Their files are in memory. A longer shelf timeout came first, and an independent model rejected it as less strict. |
| `RebuildOverlapsItsRoundTrips` | A scan kept the 32 KiB transfers with which a rebuild starts, even on an idle pool | It asks its pacer before each transfer. No limit during the first 100 ms was tried first, and raised a database's p99 2.03 times. |

## Unexplained

| Test | What is known |
|---|---|
| `nvme/reads_wait_for_full_journal`, once at 1b02e5bd | After 48 s of filling the journal, with local logs, the target closed the writer's queue. It does that when it loses the pool, and the logs were not kept. 20 concurrent runs passed in 60 to 65 s; three beside the complete run had not ended after 100 s. Selecting the disk log halves the duration, but was rejected, because it would hide a fault of the default. |
| `test_pool_leaves_a_lossy_owner[no-sync]`, once in four runs on a loaded machine | Hosts paused for 38 s. The takeover failed twice: one copy of the disk log was torn, and the read of the owner's journal over the lossy link failed. [6001](../6001-accepted-losses-and-overtaken-groups.md#a-group-that-overtakes-another) has the cause and the fix. |
| `test_policer_under_heavy_load_moves_no_pool`, once at f6cb2ce2 | The owner called its own network impaired, and the pool moved. 28 further runs passed. |
