# Bad sectors in different rows failed a read

Two models that had not written the code found it. With one bad sector on each of three disks, in three rows, a 256 KiB read gave EIO.

**Cause.** One failed read discarded its column for all rows of the request.

**Fix.** After an I/O error, `RowBuffer` reads that column cell by cell, and decodes each row from the cells that it has.

**Tests.** `store/bad_sectors_in_different_rows_fail_read.py`, `disks/bad_sectors_in_different_rows_fail_reads.py` and
`BadSectorsInDifferentRowsFailNoReadAndNoScrub`.

**Cost.** A scrub or rebuild sends up to four small reads for each cell of a disk that fails every read.
