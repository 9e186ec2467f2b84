# An older manager repeated a request

## Problem

Found by a model that had not written the code.
A restore that had succeeded on an upgraded manager ran again on one of b565d36, and discarded a write.

## Cause

Since 1414 a request's ID is the hash of its canonical JSON. The older manager looks for the hash of the bytes.

## Fix

The intent carries the keys of both IDs, and its completion writes both in one transaction. Either one marks the change as applied.

## Test

In `tests/reproducers/manager`: `older_manager_repeats_request.py`.

## Cost and limits

One more etcd key for a change whose body is not canonical. Only the canonical key is written if an older manager resolves
the intent, or if a pool restores the key after a loss of etcd. So managers should still be upgraded together.
