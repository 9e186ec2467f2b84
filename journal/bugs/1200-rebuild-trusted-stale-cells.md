# A rebuild trusted cells that were never written

A model that had not written the code found it. In an unencrypted pool whose blocks all had one CRC32C, a shelf restart
gave about 1,000 of 14,336 blocks the old contents of other blocks, and parity was rewritten from them.

**Cause.** Rebuilds and degraded reads accepted any cell with the right checksum, even beyond its column's valid row count.

**Fix.** `RowBuffer` tracks which cells are trusted, and decodes from those. The others are a last resort, and never while a
valid column is only down or stalled. A cell that was valid before an invalidation need not wait for a missing file.
Any other one waits for that too, and for read errors to end.

**Tests.** `store/rebuild_accepts_stale_blocks_with_equal_crc.py`, and the stale cell tests of `RedundancyTest`.
`RolledBackShelfSuppliesIntactBlocksAsALastResort` expected an answer from unverifiable cells while the valid shelf was
only down. It now expects the read to wait, and to succeed once that shelf returns empty.

**Cost.** With one shelf rolled back and not yet rebuilt, and another down, reads wait instead of trying the first. When too few valid
columns exist at all, the last resort still rests on the checksum alone.
