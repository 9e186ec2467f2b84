# An emptied etcd member could not rejoin

## Problem

Found by a model that had not written the code.
One of three members exited at each start after its directory was emptied.

## Cause

It started as a member of a new cluster, under an ID that the others knew to have a log.

## Fix

`pairstore etcd` removes that ID from the running cluster, adds a new member and joins as that.

## Test

In `tests/reproducers/manager`: `emptied_etcd_member_cannot_rejoin.py`.

## Cost and limits

If it is killed between the removal and the addition, all members must be emptied.
