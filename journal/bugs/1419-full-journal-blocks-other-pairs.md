# A full journal blocked changes in other pairs

## Problem

Found by a model that had not written the code.
A pool that answered queries but no command blocked `volume create` in all pairs, as a witness of the change counter or after a manager's restart.

## Cause

Both the choice of witnesses and the catch-up took an answered query as proof that a pool is online.

## Fix

A witness that has failed is chosen last. The catch-up treats a pool that it cannot fence as offline.

## Test

In `tests/reproducers/manager`: `full_journal_blocks_changes_in_other_pairs.py` and `full_journal_blocks_catch_up_of_restarted_manager.py`.
