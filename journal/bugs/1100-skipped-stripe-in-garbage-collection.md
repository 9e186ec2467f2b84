# Garbage collection freed a segment with live blocks

**Found by** a model that had not written the code. After one row with a stripe header was damaged and then restored, all 203 blocks of that stripe were lost.

**Cause.** The collector's only record of a failed move was the set of blocked segments, which the loss monitor and a timer clear at any time.
The next move then advanced `collected_offset` past the failed stripe, and the segment was freed.

**Fix.** The collector keeps the failed segments of its transaction itself, and asserts that each move starts at `collected_offset`.
A segment's live count cannot serve as a second check, because it falls only when the replaced entries reach their leaves.

**Tests.** `GarbageCollectorTest.UnblockingASegmentDuringItsCollectionSkipsNoStripe`, `tests/reproducers/disks/garbage_collection_frees_unreadable_stripe.py`.
