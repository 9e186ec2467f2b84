# A failed disk left a pool degraded although the other disks had room

A model that had not written the code found it. With four disks per shelf, one of them failed, a pool that was 78% full wrote new data degraded. b565d36 restores its redundancy.

**Cause.** The allocator omitted a failed disk only if the others also held the parity reserve for the loss of a shelf, which degraded data does not survive.

**Fix.** It omits the disk if the others hold the data at full width.

**Test.** `ParityReserveIsSpentOnRestoringRedundancy`.

**Cost.** If a shelf is then lost too, garbage collection has less spare space.
