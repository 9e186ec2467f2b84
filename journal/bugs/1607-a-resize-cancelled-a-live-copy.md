# A resize cancelled a live copy

## Problem

Found by a model that had not written the code.
Growing a volume during a live copy cancelled the move with a range error.

## Cause

`find_changes` compares up to the current size, and the image has that of the round's start.

## Fix

The mover starts another round when the comparison passes the image's size.

## Test

`tests/reproducers/manager/resize_cancels_live_copy.py`.
