# A rollback revived a deleted host

## Problem

Found by a model that had not written the code.
After `takeover --accept-data-loss` had discarded a `host delete`, the host wrote again for up to a minute.

## Cause

Nothing marked the hosts as pending when a pool lost records.

## Fix

A manager copies the hosts and tokens when its load samples show a new data generation. The pool still serves the host until then: about 2 s, or
longer while no manager runs.

## Test

In `tests/reproducers/manager`: `rollback_revives_deleted_host.py`.
