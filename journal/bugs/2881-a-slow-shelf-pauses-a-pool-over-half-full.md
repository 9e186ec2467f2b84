# A slow shelf pauses a pool that is over half full

## Problem

Found by a model that had not written the code.
One shelf slowed to 128 KiB/s while a host filled the pool. From about 57% of the capacity on, that host's writes took over 15 s.
With the shelf stopped, the longest took 3 s. A database with one write in flight waited at most 3.6 s.

## Cause

The bypass writes narrow stripes, and ends once they fill half of the segments, because it never reduces parity.

## Status

Fixed by [5202](../5202-excluding-a-very-slow-shelf.md).

## Test

`tests/reproducers/store/slow_shelf_is_not_bypassed_in_full_pool.py`.
