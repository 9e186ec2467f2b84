# A removed pair kept its names

## Problem

Found by a model that had not written the code.
The volumes of a lost and removed pair could be neither deleted nor created again.

## Cause

Only a manager's catch-up deleted the entries of removed pools.

## Fix

Every synchronization of the catalog corrects them, and `pair remove` starts one. A name is freed only if every remaining pool has answered,
because an offline source of a move can hold a copy.

## Test

In `tests/reproducers/manager`: `removed_lost_pair_keeps_its_names.py`, `pair_removal_releases_name_of_retained_copy.py`.
