# No test bounded a snapshot deletion's writes at feature level 4

**Found by** a model that had not written the code. The second copy of the manifest had exceeded the limit of
`SnapshotDeletionTest.OldestSnapshotLeavesTheUnchangedEntriesInPlace`, and the test had been restricted to level 3.

**Fix.** A second case runs at level 4. Its limit is that of level 3, 32 disk blocks per checkpoint, plus one row of 6 for each of the three copied blobs. They write 72 and 162 blocks in 5 checkpoints.
