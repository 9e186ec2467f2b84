# Restored journals, and trims below a lost map page

## Journals from before the checkpoint

In one run of `test_pools_stay_offline_without_an_intact_journal`, a pool without `journal.sync` came online at LSN 2,971, although 2,986 was acknowledged. Both journals
had been replaced by old copies, and the mailbox's committed position equalled its checkpoint, so a scan from there found no gap. A journal whose header ends before the
checkpoint is now refused if there is no disk log. A copy from after the checkpoint still passes, which is a limit of running without `journal.sync`.

## One read for each chunk

In seed 15408273 a checkpoint made about 4,000 page reads in 15 s, one after the other.

| Change | Result |
|---|---|
| Concurrent lookups for short trims | The seed passed, but only because its schedule had shifted. Its trims are 256 MiB or more. Not kept. |
| Concurrent lookups for trims below a detached page | The schedule is unchanged until the first such trim, and the next checkpoint takes 0.41 s instead of 1.47. Kept. |

The unit test took 1,043 times the maximum read latency before, and now takes less than 256.
