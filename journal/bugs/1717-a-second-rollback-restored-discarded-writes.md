# A second rollback restored discarded writes

A model that had not written the code found it. After 17 restarts without a checkpoint, a second `--accept-data-loss` served a
write that the first had discarded.

**Cause.** The mailbox lists 16 epochs, and none below feature level 3. Older records counted as adopted.

**Fix.** If the journal ends before the earlier rollback and in an unlisted epoch, the second rollback goes back to the
checkpoint.

**Test.** `tests/reproducers/takeover/second_rollback_restores_discarded_write.py`

**Cost.** Such a rollback can discard records that the first had kept.
