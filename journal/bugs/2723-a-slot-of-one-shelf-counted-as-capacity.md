# A slot of one shelf counted as capacity

A model that had not written the code found it. One shelf restarted with a raised `data_disks_per_shelf` before `disk add`.
The pool offered the raised capacity, and all writes stopped when the other shelves' disks were full.

**Cause.** A slot counted as three disks as soon as one shelf reported a disk in it.

**Fix.** The capacity counts only the slots that have had a disk in every shelf. The allocator ignores the disks that other slots lack.

**Test.** `SlotCountsOnceEveryShelfHasADiskInIt` and `tests/reproducers/disks/slot_of_one_shelf_counts_as_capacity.py`.
