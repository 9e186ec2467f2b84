# Open: a resend undoes the write of a writer that has detached

A model that had not written the code found it. While a client had an unread write reply, a second gateway of the machine attached, overwrote
the block and stopped. The first gateway then crashed, and the client's resend undid that write. b565d36 has it too.

**Cause.** `may_other_local_writer_have_written()` ignores a changed `other_write_id` unless the client's record or the pool lists a second
writer. The record of a client with an unread reply is not updated, so it never listed one.

**Not fixed, and not tried.** `update_writer_state()` could set `has_other_local_writer` in unconfirmed records too. That leaves a writer
that comes and goes between two queries. Comparing the ID unconditionally would cover it, but refuse an only writer after a controller's restart.

**Test.** `tests/reproducers/clients/resend_undoes_write_of_detached_writer.py`, which is expected to fail.
