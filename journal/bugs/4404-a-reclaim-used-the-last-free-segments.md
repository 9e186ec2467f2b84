# A reclaim used the last free segments

## Problem

`test_discard_unblocks_a_pool_whose_lost_blocks_fill_its_segments` hung in about half of its runs on a loaded machine. After two or three accepted discards, every checkpoint failed with
`0 segments would be free, below the minimum of 4`. `GarbageCollector::has_space_for` needs more than one free segment, so in that state it moves nothing, and further discards are refused.

## Cause

A reclaim transaction may commit with the last free segments, because its victims become free afterwards. That relies on the emptiest victims coming first.
[Parallel checkpoints](../4202-parallel-checkpoints.md) put the victims that had been read ahead first, however full they were, so a reclaim could use segments and free none.

## Fix

With only the minimum of free segments, or with damaged segments, the collector neither reads ahead nor prefers what it has read.

| Build | Runs under load | Runs that reached 0 free segments |
|---|---|---|
| 6cec25df | 10 | 0 |
| Parallel checkpoints | 10, and 6 at a lower load | 3, and 6 |
| With the fix | 20, which all passed | 0 |

## Open

- One run of 6cec25df and one with the fix rolled back a checkpoint at 1 free segment, and went on. Nothing guarantees that: `may_use_reserve` in `LogStore::append_checkpoint` still lets a reclaim
  commit without a gain. Refusing a commit that leaves fewer segments than the collector needs is untried.
- One earlier run completed its writes without a destroyed block in `loss list`. Blocks that were read ahead before their damage would explain it.
- No deterministic test shows this. The end-to-end test's writer thread also outlives pytest's timeout, so a failure hangs the run.
