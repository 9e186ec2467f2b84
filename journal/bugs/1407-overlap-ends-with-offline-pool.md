# An overlap ends while a pool is offline

## Problem

Found by a model that had not written the code.
After a manager's restart with one pair offline, neither the timer nor `finish-rotation` revoked the old credential in any pool.

## Cause

A change that keeps the credential waits for every pool, because its version could undo a revocation that only an offline pool has.

## Fix

The end of an overlap takes the next version instead of the time. Any other change therefore wins over it, and it need not wait.

## Test

`tests/reproducers/manager/overlap_does_not_end_with_offline_pool.py`.
