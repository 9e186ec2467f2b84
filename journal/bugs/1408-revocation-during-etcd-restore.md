# A revocation survives a concurrent restore of etcd

## Problem

Found by a model that had not written the code.
`token revoke` and `host delete` exited with 0 and were lost, if etcd was emptied while they waited for a pool.

## Cause

They copied whatever etcd had to the pools.

## Fix

They merge their own record, as if a pool had reported it. A change of the membership fails with status 503 if etcd has lost it.

## Test

`tests/reproducers/manager/revocation_lost_in_concurrent_etcd_restore.py`.
