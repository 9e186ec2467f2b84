# Placement chose offline pools

## Problem

Found by a model that had not written the code.
With two shelves of a pair down, most `volume create` commands chose its pools and timed out.

## Cause

A pool counted as online if a controller served it, whatever its shelves.

## Fix

Placement uses the same offline reason as `status`.

A test of placement also failed once on a loaded machine, and its message was not kept. By reading, a sample that was fetched during a creation
replaced the manager's record of that choice, and an older sample could replace a newer one. Both are now kept.

## Test

In `tests/reproducers/manager`: `placement_chooses_offline_pool.py`.
