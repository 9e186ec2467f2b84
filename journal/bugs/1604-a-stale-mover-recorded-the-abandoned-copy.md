# A stale mover recorded the abandoned copy

## Problem

Found by a model that had not written the code.
A mover that was waiting for the destination during `move cancel --accept-data-loss` pointed the catalog at that pool when it returned.

## Cause

It chose the location from the state that it had read before the wait.

## Fix

It chooses from the export that it reads afterwards. The destination [withholds that copy](1602-an-abandoned-copy-was-served.md) too.

## Test

`tests/reproducers/manager/stale_mover_points_catalog_at_abandoned_copy.py`.
