# Cancelled moves kept every mover

## Problem

Found by a model that had not written the code.
Eight cancelled moves off a pair with stalled checkpoints kept all other moves from starting.

## Cause

The end of a move waits for a checkpoint of the source, and counted against the limit of 8.

## Fix

Only copying moves count against that limit. A manager runs up to 128 moves in all.

## Test

`tests/reproducers/manager/cancelled_moves_keep_every_mover.py`.
