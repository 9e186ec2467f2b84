# A reverted move rolled stock hosts back

## Problem

Found by a model that had not written the code.
After a revert, the source answered an iSCSI host with the data of the cutover and status GOOD, although the destination had acknowledged later writes.

## Cause

The revert changed the content ID, which only native clients compare.

## Fix

It also sets `needs_remap` in the volumes' mappings, from feature level 4.

## Test

`tests/reproducers/manager/reverted_move_rolls_back_iscsi_host_silently.py` and `MoveRevertTest`.
