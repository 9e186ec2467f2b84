# A revert revived a volume that had moved on

## Problem

Found by a model that had not written the code.
A volume moved from A to B, and on to C while A was down before the end of its move. B was recreated. A then reverted its move, and served the old copy.

## Cause

A takes a destination without the import as proof that no newer copy exists.

## Fix

An activation keeps its volume names, and a mover starts no round for them until it is discarded. Searching all pools before a revert would have made it depend on every pool.

## Test

`tests/reproducers/manager/recreated_former_destination_revives_old_copy.py` and `MoveRevertTest`.

## Cost

A volume cannot move on while the source of its unfinished previous move is offline. It needs feature level 4.
