# A second reconnection admitted a refused resend

A model that had not written the code found it. A gateway crashed before its client had read a write's reply, and another process overwrote the
block. The client reconnected, and its resend got `EPERM`. It reconnected again, and the same resend undid that write. So did a first resend on
the second of two new connections, also with b565d36. Unlike in [2923](2923-a-resend-after-new-writes-was-admitted.md), the other write precedes
the reconnection.

**Cause.** `ReconnectGuard::admit_client()` gave the refused digests to one connection, and `ClientRegistry::add_connection()` replaced the record
that held them with one that has none.

**Fix.** That of 2923: the expected resends belong to the process, and each handshake marks them.

**Left.** They are not in the file, so a second crash of the gateway loses them.

**Test.** `tests/reproducers/clients/second_reconnection_admits_refused_resend.py`. `--multi-conn` shows the second case.
