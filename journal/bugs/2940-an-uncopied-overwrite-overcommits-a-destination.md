# An uncopied overwrite overcommits a move's destination

A model that had not written the code found it. A reserved volume got a snapshot while it moved, and its host overwrote 16 MiB during
the mover's last pass. The move completed, and a destination of 64 MiB used or reserved 76 MiB. The fix of 2512 caused it.

**Cause.** `SnapshotFollower::count_unshared_bytes` also counts the ranges whose writes have not been copied yet. There the allocation
map of the volume's image reports the blocks of its base, which the image does not own, so the reservation is too small by their size.

**Fix.** The count leaves out the size of the uncopied ranges.

**Test.** `tests/reproducers/manager/uncopied_overwrite_overcommits_destination.py`.
