# A snapshot overcommitted a move's destination

## Problem

Found by a model that had not written the code.
Reserved volumes that were snapshotted while they moved took 961 MiB in a pool of 512 MiB.

## Cause

A round reserved space only at its start.

## Fix

After it has copied a new snapshot of a reserved volume, the mover reserves that volume's size again. A refusal cancels the move.

## Test

In `tests/reproducers/manager`: `snapshot_during_move_overcommits_destination.py`.
