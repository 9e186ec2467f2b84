# The routes for recovery needed a pool and etcd

## Problem

Found by a model that had not written the code.
A named token could not recreate the pools of the only pair, and a takeover with an `Idempotency-Key` failed without etcd.

## Cause

Since 1413 every route for administrators needed a pool to confirm the token. Since 1400 every request with a key first read its response from etcd.

## Fix

Pool creation, takeover and giveback are marked `is_for_recovery`. They check the token against the pools that answer, and run
without a recorded response if etcd is unavailable.

## Test

In `tests/reproducers/manager`: `token_cannot_recover_offline_pools.py` and `takeover_with_key_needs_etcd.py`.

## Cost and limits

As in b565d36, such a request runs again if it is repeated without etcd, and a manager that was reverted together with etcd
accepts a revoked token for it while no pool answers.
