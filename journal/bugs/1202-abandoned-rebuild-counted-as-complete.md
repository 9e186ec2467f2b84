# A rebuild counted rows that it had given up

Models that had not written the code found three ways to it: read errors of another disk for 60 s, a second short error a minute
after the first, and one corrupt stripe header, which left the 50 other rows of its stripe unwritten. `degraded_bytes` became 0, and the next
shelf replacement lost up to a third of the data.

**Cause.** The rebuilder raised the valid row count over rows that it could not verify, and had one deadline for the whole rebuild.

**Fix.** A row becomes valid only once it is written. Without a header or a matching checksum, the missing cells are computed from the valid
ones, which are never changed. Read errors are retried without a limit. After 60 s in one segment, its lost rows are reported, and the
others are written as a last resort for reads, without becoming valid.

**Tests.** `disks/abandoned_rebuild_counts_as_complete.py`, `disks/second_short_read_error_abandons_rebuild.py`,
`disks/lost_stripe_header_leaves_stripe_without_parity.py`, `RedundancyTest` and `ShelfLossTest`.

**Cost.** A permanently bad sector in a row that has lost a whole shelf keeps its segment degraded until garbage collection frees it.
That needs the row's lost blocks to be overwritten.
`tests/reproducers/disks/bad_sector_and_shelf_loss_keep_pool_degraded.py` is expected to fail.
