# A drain chose a full pool

## Problem

Found by a model that had not written the code.
Every `pair drain` was cancelled for lack of space, beside an empty pool.

## Cause

The choice of a destination ignored the space that the volumes use.

## Fix

It considers only the pools that have that much free, if any has.

## Test

In `tests/reproducers/manager`: `drain_chooses_pool_without_space.py`.

## Cost and limits

The estimate omits the blocks that only several snapshots share.
