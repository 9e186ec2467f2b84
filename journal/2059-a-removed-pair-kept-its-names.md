# A removed pair kept its names

## Problem

Found by a model that had not written the code.
The volumes of a lost and removed pair could be neither deleted nor created again.

## Cause

Only a manager's catch-up deleted the entries of removed pools.

## Fix

`pair remove` deletes them too.

## Test

In `tests/reproducers/manager`: `removed_lost_pair_keeps_its_names.py`.
