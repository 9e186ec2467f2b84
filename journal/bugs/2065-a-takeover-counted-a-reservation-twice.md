# A takeover counted a move's reservation twice

## Problem

Found by a model that had not written the code.
After a takeover in a move's destination, another volume got ENOSPC with 106 MiB free.

## Cause

Only the owner's memory had the part of the reservation that the copy had used.

## Fix

Each write to an image lowers the import's stored reservation. No replay decision depends on that value, so it needs no feature level.

## Test

`tests/reproducers/manager/takeover_counts_move_reservation_twice.py`.
