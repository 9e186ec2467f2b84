# Overwrites got ENOSPC while a shelf was down

**Found by** a model that had not written the code, in the fix of [1105](1105-reads-that-need-an-absent-disk.md). With latently corrupt, uncached ownership pages
and another shelf down for 12 s, up to 384 of 448 overwrites of unshared blocks failed. Before that fix they paused.

**Cause.** The cancelled read made the checkpoint detach the pages. Blocks below a detached ownership page stay counted when they are overwritten, so the pool
became full. A reserved volume got no error, but used twice its size and filled the disks.

**Fix.** The store reports that a recount is pending from the detachment until a survey finds the pages lost, or until they are merged back and swept. Meanwhile a write
or command that lacks space waits, and no write exceeds the allocation limit.

The first attempt let the checkpoint wait instead of detaching such a page. That stopped the writes of all volumes again, and failed `RandomDamageTest`.

**Tests.** `AbsentDiskTest.RecountIsPendingWhileOverwrittenBlocksAreCountedTwice`, `NoRecountIsPendingForALostOwnershipPage`, and
`tests/reproducers/store/absent_ownership_page_fails_overwrites.py`.

**Cost.** A pool that really is full refuses only after the recount. After a takeover of a pool that has ever detached an ownership page, any running sweep counts as one.
