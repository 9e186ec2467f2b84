# A day of request IDs

## Problem

Found by a model that had not written the code.
After 216,000 changes in a day and a restart, no manager ever caught up again.

## Cause

The catch-up and the expiry read all of `requests/` in one request, which timed out and started another catch-up. The expiry also trusted the wall clock.

## Fix

The catch-up reads only the keys that the pools have. The expiry reads 256 ranges, and judges age by revisions that are an hour of monotonic time apart.
etcd leases were rejected, because every election renews them in full.

## Test

`tests/reproducers/manager/day_of_request_ids_stops_manager.py` and `RequestExpiryTest`.
