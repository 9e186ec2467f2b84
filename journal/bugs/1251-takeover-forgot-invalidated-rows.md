# A takeover forgot which rows had been valid

A model that had not written the code found this regression of [1200](1200-rebuild-trusted-stale-cells.md). One shelf failed every read. Another started
empty, and then with its original files. After a takeover, all 32 reads gave EIO.

**Cause.** Besides [1250](1250-unreadable-disks-counted-as-intact.md): while a valid column has read errors, only cells that were valid once are a last resort, and only
the owner's memory said which those were. That also matters if the read errors show only after the invalidation.

**Fix.** The stored descriptor of a segment keeps the disk generation and row counts from before the invalidation. Each owner applies the invalidation again, and
so recovers the counts. The format and its meaning are unchanged.

**Limit.** A descriptor has one generation and one count for each column. The earlier count is not stored once that column is partly rebuilt, or
a column that was invalidated later is. After a takeover, reads that need those cells fail until the read errors end.

**Tests.** `store/unreadable_disks_invalidate_unmounted_shelf.py` and `EachOwnerReadsRestoredOriginalsAfterTheirInvalidation`.
