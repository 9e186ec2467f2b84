# A drain moved another pair's volume

## Problem

Found by a model that had not written the code. A pair was given up with `pair remove`, and one of its volumes was created again in another pair.
After the first pair was repaired and added, `pair drain` of it moved the other pair's volume, left its own, and exited with 0.

## Cause

The drain requested each move by name alone, so the catalog chose the volume. A volume that had left the pair since the plan was moved again too.

## Fix

The plan names its pair, and each move sends that as `from`. The manager refuses a move whose volumes are in another pair.
The drain moves the remaining groups, and exits with 1.

## Test

`tests/reproducers/manager/drain_moves_volume_of_another_pair.py`.

## Cost

The check needs this release on the managers and on the command line. A drain fails if another command moves one of its volumes first; its repetition succeeds.
