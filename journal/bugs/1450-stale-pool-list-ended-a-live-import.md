# A stale pool list ended a live import

## Problem

Found by a model that had not written the code.
A manager whose cluster file had the source's pair, but not its pool, discarded the activation of a committed move.
Another manager then reverted the move. Both pools served the volume, and acknowledged writes were lost.

## Cause

The fix of 1609 took a pool that the file does not list for a removed one.

## Fix

Before a manager runs a move, it stores the source's pair as `source-pairs/POOL`. A pool counts as removed only if its pair
is known, from that key or the cluster file, and is no member.

## Test

In `tests/reproducers/manager`: `stale_pool_list_discards_live_import.py`.

## Cost and limits

One more etcd read for each run of a move. If etcd lacks the key, the import of a removed source stays until the pair is
listed in the manager's cluster file again.
