# Continuous reads fail a new write

A model that had not written the code found it. A client kept 128 reads of 256 KiB in flight on one gateway, none for over 500 ms. Its write-zeroes
request got `EIO`, because another gateway had applied an equal one 5 s earlier. The fix of 2924 caused it, and b565d36 does not have it.

**Cause.** `InputTimeTracker` now advances the send time of a waiting connection only after 16 MiB of its stream, which are 600,000 reads, or when a
sample finds its socket empty. I/O threads and proxies have no samples. Without them, 256 reads in flight showed it in one run of three.

**Fix.** The [writer rules](../4400-one-writer-by-construction.md) removed the comparison of writes.

**Test.** `tests/reproducers/clients/continuous_reads_fail_new_write.py`.
