# A resend undid the write of a host that attached after the reconnection

A model that had not written the code found it. A client of a shared volume reconnected after a crash. Another machine attached with the same socket path
and overwrote the block. The client's resend, 4 s later, undid that write. b565d36 has it too.

**Cause.** `mark_expected_resends()` considers only local writers and `socket_change_count`, which rises only for another path.

**Fix.** It also marks an expected resend if another host may have been attached, as the handshake does, and the pool reports a write that is not from this gateway.

**Left.** The gateway queries the pool every second, so it misses a host that attaches and overwrites the block between the last query and the resend.

**Test.** `tests/reproducers/clients/early_reconnection_undoes_write_of_other_host.py`.

**Cost.** The resend gets `EPERM` even if the other host wrote another block.
