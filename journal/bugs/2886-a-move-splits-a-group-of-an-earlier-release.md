# A move splits a snapshot group of an earlier release

## Problem

Found by a model that had not written the code.
A move of one volume of a group that f8caeae had taken succeeded with a warning. The group's restore was refused until a second move.

## Cause

That release did not record groups, and separate snapshots can have the same name and time.

## Status

Open, and no fix was attempted. Refusing such moves would also refuse those of volumes that form no group.

## Test

`tests/reproducers/manager/move_splits_group_of_earlier_release.py`, which is expected to fail.
