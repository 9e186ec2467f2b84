# Open: a resend undoes the write of a host that attached after the reconnection

A model that had not written the code found it. A client of a shared volume reconnected after a crash. Another machine attached with the same socket path
and overwrote the block. The client's resend, 4 s later, undid that write. b565d36 has it too.

**Cause.** `mark_expected_resends()` considers only local writers and `socket_change_count`, which rises only for another path.

**Not fixed, and not tried.** It could also test `may_other_writer_have_written()`, as the handshake does.

**Test.** `tests/reproducers/clients/early_reconnection_undoes_write_of_other_host.py`, which is expected to fail.
