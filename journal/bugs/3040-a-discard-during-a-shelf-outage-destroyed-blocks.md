# A discard during a shelf outage destroyed blocks without need

## Problem

Found by a model that had not written the code. A nearly full pool had one damaged row, a stopped shelf, and bad sectors on another shelf.
Its checkpoints lacked segments. `loss discard` was accepted, and writes went on waiting. When the shelf returned, the checkpoint destroyed
the row's blocks, although it would have succeeded without that.

## Cause

Any lack of space beside a damaged segment counted as caused by lost data, also if blocks only needed an absent disk.
The segments that were selected for the discard stayed selected after the shelf's return had removed the obstacle.

## Fix

The command is refused if a read has needed an absent disk during the last failed attempt.
If a disk's state changes during an attempt, its open transaction is rolled back, and its selection of segments is dropped.
An accepted discard then applies only if another attempt fails.

## Test

`tests/reproducers/manager/loss_discard_destroys_blocks_during_shelf_outage.py` and `DiscardTest.IsRefusedWhileBlocksNeedAnAbsentShelf`.
No test forces the rollback.

## Cost

The absent disk must be started or replaced before a discard. Each change of a disk's state delays an accepted discard by an attempt and 1 s.
