# A queued move entered a removed pair

## Problem

Found by a model that had not written the code.
A ninth move waited for a mover while its destination was drained and removed. It then put the only copy of the volume there.

## Cause

`pair remove` looked only at the pair's own pools, where a waiting move has no import, and the mover never read the membership.

## Fix

`pair remove` lists the exports of every member pool. A manager reads the membership before each run of a move, when the export exists, and cancels
a move to a removed pair. For a draining pair it rewrites the membership, so that a concurrent removal fails its comparison and lists again.

## Test

`tests/reproducers/manager/queued_move_enters_removed_pair.py`.

## Cost

`pair remove` of a pair that is in the cluster file fails while any member pool is offline.
