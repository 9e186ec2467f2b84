# Open: a resend on an open connection is admitted

A model that had not written the code found it. A client closed one of its two connections with an unread write reply. Another process overwrote the block,
and the resend on the second connection undid that write. So did one on a new connection to the default export. b565d36 has it too.

**Cause.** Only a handshake creates [expected resends](2923-a-resend-after-new-writes-was-admitted.md), and only from records with its export name.

**Not fixed, and not tried.** `remove_connection()` could create them too, and invalidate the result that `make_resend_check()` caches. The handshake could select records by volume.

**Test.** `tests/reproducers/clients/resend_on_open_connection_undoes_write.py`, which is expected to fail.
