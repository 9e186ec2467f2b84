# Requests ran again after a loss of etcd

## Problem

Found by a model that had not written the code.
After etcd was emptied, a refused deletion removed a newer volume, and a repeated creation ran again in another pool.

## Cause

Only successful deletions and restores left a key in a pool.

## Fix

At feature level 4 every change of a volume leaves its key in its pool, and a refusal leaves its response in three pools. The catch-up restores both.
If a pool has evicted some that etcd lacks, every change asks it for the digests for a day.

## Test

In `tests/reproducers/manager`: `repeated_creation_runs_again_after_etcd_loss.py`, and `../manager/refused_deletion_runs_after_etcd_loss.py`.

## Cost and limits

A refusal costs three commands, and about a second if one of those pools is offline. It is only in etcd if no pool stores it. During that day a creation, like a deletion, fails while such a pool is offline.
`tests/reproducers/manager/unstored_refusal_runs_after_etcd_loss.py` is expected to fail. It deletes a host, because a volume's deletion times out while the pools are offline.
