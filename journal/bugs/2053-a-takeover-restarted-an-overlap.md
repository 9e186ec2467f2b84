# A takeover restarted an overlap

## Problem

Found by a model that had not written the code.
While no manager ran, each takeover gave the old credential the overlap's whole duration again.

## Cause

The deadline was only in the owner's memory.

## Fix

The owner journals the remaining times 64 times in an overlap, every 2 to 60 s. Its successor uses its wall clock only for the time since the last record, and for at most one interval.

## Test

In `tests/reproducers/manager`: `takeover_restarts_overlap_without_manager.py`.

## Cost and limits

It needs feature level 4. Without a manager, the time for which the pool is offline does not count.
`tests/reproducers/manager/pool_outage_extends_overlap_without_manager.py` is expected to fail.
