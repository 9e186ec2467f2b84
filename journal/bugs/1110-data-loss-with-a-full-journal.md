# Accepting a data loss with a full journal aborted both controllers

**Found by** a model that had not written the code. With a full journal and no checkpoints, both controllers rebooted twice, and the operator ran
`takeover --accept-data-loss` each time. Every later owner aborted, also after the disks had recovered.

**Cause.** A new owner appended the record that starts a new data generation without checking for space.

**Fix.** If the record does not fit, the owner writes checkpoints, appends it after the first that makes room, and answers every request with `kUnavailable` until then.

**Test.** `tests/reproducers/disks/accepted_data_loss_with_full_journal_aborts.py`. It also uses up the reserve for deletions, which alone would absorb three reboots.

**Cost.** Such a pool shows as online, but answers no request until a checkpoint has succeeded.
