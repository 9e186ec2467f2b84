# `pool create` remembers pools without etcd

## Problem

Found by a model that had not written the code.
With an empty etcd and unmounted file systems, `pool create` replaced the only pair's pools without `--recreate`.

## Cause

etcd and the other pairs were the only evidence that a pool had existed.

## Fix

Each manager keeps an empty file, `POOL.known`, for each pool that has answered it. If that directory is lost too, the cluster cannot be told from a new one.

## Test

`tests/reproducers/cli/pool_create_replaces_unmounted_pool.py`.
