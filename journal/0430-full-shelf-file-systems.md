# Sparse disks that fill their file system

## Problem

A local cluster's disks are sparse. When they filled their file system at 22% of the pool's capacity, deleting the
volume did not help: its space is reusable only after a checkpoint, and checkpoints need space.

Preallocation had the opposite fault. On a 0.1.0 shelf whose sparse disks exceed the file system, allocating
one disk takes the space that the others need, and ext4 keeps the blocks of a failed `fallocate`.

## Options

| Option | Verdict |
|---|---|
| `dev up` refuses pools that exceed the file system | Large thin pools are useful for tests, and other programs fill the file system too. |
| Lower the pool's capacity with the shelves' free space | Complete, but admission, garbage collection and every pool on the file system would have to share a changing limit. Not built. |
| Release a spare file at the first `ENOSPC` | The writer that filled the file system consumes that too. |
| **Release a spare file when the blocked journal holds a deletion** | Chosen. |

At most one journal of data precedes the deletion, which gives the file's size. Extents are allocated first-fit,
so later writes reuse the deleted volume's blocks. The file exists only while the shelf's disks exceed the free space.

Freed extents are not returned to the file system, so the spare file cannot be allocated again from them. Punching
holes would allow that, but each extent would have to stay unused until its discard has completed.

Preallocation now starts only if every disk file in the directory still fits afterwards. A new disk beside sparse
ones that do not fit stays sparse, because refusing it would cost redundancy.
