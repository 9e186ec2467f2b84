# A suspended import stalled other volumes

## Problem

Found by a model that had not written the code.
One write to a suspended volume stopped the other volumes of the same library client after 16,256 writes.

## Cause

The request waited in the controller, and held the sequence window of its session.

## Fix

The pool answers a read or write of a suspended volume with `kDeferred`, as it does for a volume over its limit.

## Test

In `tests/reproducers/manager`: `suspended_import_stalls_other_volumes.py`.

## Cost and limits

The client sends the request again every 100 ms. Only a first transmission may be deferred, so a request that was in flight
when the destination failed still waits in the controller until a manager runs, as do those of NVMe and iSCSI hosts.
That follows from the code, and has no test.
