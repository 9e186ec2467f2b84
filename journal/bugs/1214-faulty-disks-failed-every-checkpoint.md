# A restarting shelf, or two disks with failing syncs, failed every checkpoint

A model that had not written the code found both. Every attempt was rolled back, and writes hung once the journal was full.

**Cause.** Only I/O errors suspended a disk, so a shelf that restarted every 2 s joined each attempt. A failed sync disconnects its shelf for a moment,
and that lack of a write quorum refused one suspension and ended the other.

**Fix.** A disk that disconnects during three attempts of one checkpoint is suspended too. Such a suspension, or one after a failed sync, expires only between attempts, or when the write
quorum has been lacking for a quarter of `detection.shelf_timeout`. A shelf that has disconnected within that time still counts when a disk is suspended.
A first version also counted the disconnections that a failed sync causes. It suspended the healthy disk beside the faulty one, and so lacked a quorum for the second.
A second version kept suspensions until a checkpoint succeeded. On full file systems the remaining disks failed too, so none ever did.
A third kept every suspension across a reconnection. Narrow stripes then used up the spare file's space before a deletion was checkpointed.

**Tests.** `store/restarting_shelf_stops_checkpoints.py`, `store/two_disks_with_failing_syncs_stop_checkpoints.py` and
`ShelfThatFailsEveryAttemptStaysOutUntilTheCheckpointEnds`.

**Cost.** With a disk suspended in this way, the loss of another shelf delays checkpoints by 0.5 s more.
