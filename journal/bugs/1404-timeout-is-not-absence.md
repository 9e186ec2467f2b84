# A timeout is not an absent volume

## Problem

Found by a model that had not written the code.
A restored etcd answered "does not exist" for a volume in an offline pool.

## Cause

`correct_entry` treated a pool's timeout as absence. Fixing only that was not enough: `wait_for_cutover` also trusted the deletion of the entry by the
resolution of an old intent.

## Fix

A lookup reports absence only if every member pool has answered, and if the cluster file has every member pair.

## Test

`tests/reproducers/manager/restored_etcd_denies_existing_volume.py`.
