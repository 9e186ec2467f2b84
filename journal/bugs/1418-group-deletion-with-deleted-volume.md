# A group with a deleted volume is deleted atomically

## Problem

Found by a model that had not written the code.
A manager's crash left 53 of a group's 60 snapshots, and the same command was then refused.

## Cause

If a volume of the group had been deleted, or a query failed, the manager deleted the snapshots one by one, in order to keep the catalog's entries exact.

## Fix

It sends one command, and corrects the entries afterwards. An entry that a crash leaves is corrected like any other outdated one. A failed query fails the request.

## Test

In `tests/reproducers/manager`: `group_deletion_with_deleted_volume_is_partial.py`.
