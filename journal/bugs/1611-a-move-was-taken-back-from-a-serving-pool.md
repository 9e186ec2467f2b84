# A move was taken back from a serving pool

## Problem

Found by a model that had not written the code.
With only the manager cut off from the destination's controllers, `move cancel --accept-data-loss` succeeded, and both pools accepted writes.

## Cause

Any failed query counted as a lost pool.

## Fix

The command also refuses if the shelves receive the owner's heartbeats, or if a controller answers or refuses the manager's credentials.

## Test

`tests/reproducers/manager/move_cancel_abandons_online_destination.py`.
