# Recovery ignored the parity of a partly checkpointed log group

A model that had not written the code found it. Every machine lost power, and one sector was damaged on both log disks: that with the padding of the group
in which the last checkpoint ends. The pool stayed offline with `the journal has a gap`, and `--accept-data-loss` discarded a later, intact write.
b565d36, which has no parity, does the same.

**Cause.** A write that fills a generation shares its group with the boundary record, so the checkpoint ends inside that group.
`JournalCopy::try_repair_group` in `src/ha/recovery/journal_copy.cc` refused a group that starts before the block of the ring's tail, although the log disks
keep those bytes until the next lap.

**Fix.** The repair reads the group's checkpointed blocks into a buffer of their own. The lane's sum rejects bytes that a later lap has overwritten.
A rebuilt sector before the tail's block is not needed, and does not count as a repair.

**Test.** `PartlyCheckpointedGroupTest` and `tests/reproducers/journal/parity_ignores_partly_checkpointed_group.py`.

**Limit.** If the journal was so full that its next lap had overwritten the start of that group, the parity cannot rebuild the sector.
Recovery then reports the gap as before.
`tests/reproducers/journal/next_lap_defeats_parity_repair.py` is expected to fail.
