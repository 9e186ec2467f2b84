# A resend undid the write of a writer that had detached

A model that had not written the code found it. While a client had an unread write reply, a second gateway of the machine attached, overwrote
the block and stopped. The first gateway then crashed, and the client's resend undid that write. b565d36 has it too.

**Cause.** The gateway ignored a changed `other_write_id` unless the client's record or the pool listed a second writer. Comparing that ID
alone would refuse an only writer, because it also changes at a controller's restart.

**Fix.** At feature level 4, a volume's claim counts the writers that join with another socket path than the previous one (`socket_change_count`).
Checkpoints and moves keep the count, and the client's record stores it. A resend is refused if another writer is, was or has meanwhile been attached, and
`other_write_id` has changed.

**Left.** A pool below level 4 has no count. A kernel device is not covered.

**Test.** `tests/reproducers/clients/resend_undoes_write_of_detached_writer.py`, and `test_reconnecting_clients.py`.

**Cost.** Two fields for each written volume. A writer that attaches and detaches without writing counts as one that wrote if a takeover, restart or move
falls in the same interval.

**Open.** `clients/resend_to_earlier_pair_undoes_write.py` shows what is left, and is expected to fail.
