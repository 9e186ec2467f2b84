# A recreated host inherited a retained mapping

## Problem

Found by a model that had not written the code.
A host was deleted and its name reused during a cutover. After the revert, the new host read the volume.

## Cause

Retained items and images name their hosts, and a deletion does not reach them.

## Fix

From feature level 4 they store each host's registration ID. The revert and the activation drop a mapping whose host has another.

## Test

`tests/reproducers/manager/recreated_host_inherits_mapping_of_reverted_move.py` and `MoveRevertTest`.
