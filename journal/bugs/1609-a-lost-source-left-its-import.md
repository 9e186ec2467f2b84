# A lost source left its import

## Problem

Found by a model that had not written the code.
After the source of a move was lost and removed, the destination kept the partial copy, its space and the name for good.

## Cause

The managers skipped an import whose source was not in the cluster file.

## Fix

They end such an import once a majority of the pools confirms that its source is no member.

## Test

`tests/reproducers/manager/lost_source_leaves_import_forever.py`.
