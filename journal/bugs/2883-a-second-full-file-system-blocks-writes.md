# A second full file system blocks writes

## Problem

Found by a model that had not written the code.
Sparse disks filled their file systems a second time. `volume delete` exited with 0, and all writes stayed blocked.

## Cause

The first deletion consumes the spare file. Disk files never shrink, so `SpareSpace::allocate_if_needed` finds no space for another.

## Status

Open, and no fix was attempted. A shelf does not know which extents are free. The store would have to discard them, and keep each
unused until its discard has completed.

## Test

`tests/reproducers/store/second_full_file_system_blocks_writes.py`, which is expected to fail.
