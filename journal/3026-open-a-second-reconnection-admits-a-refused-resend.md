# Open: a second reconnection admits a refused resend

A model that had not written the code found it. A gateway crashed before its client had read a write's reply, and another process overwrote the
block. The client reconnected, and its resend got `EPERM`. It reconnected again, and the same resend undid that write. So did a first resend on
the second of two new connections, also with b565d36. Unlike in [2923](2923-open-a-resend-after-new-writes-is-admitted.md), the other write precedes
the reconnection.

**Cause.** `ReconnectGuard::admit_client()` gives the refused digests to one connection, and `ClientRegistry::add_connection()` replaces the record
that held them with one that has none.

**Not fixed, and not tried.** A record whose digests are refused could stay in the registry, and in its file, until the 60 s have passed.

**Test.** `tests/reproducers/clients/second_reconnection_admits_refused_resend.py`, which is expected to fail. `--multi-conn` shows the second case.
