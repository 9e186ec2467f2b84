# Open: a detached idle writer fails a proxied client

A model that had not written the code found it. A client behind a forking proxy wrote five blocks. A second gateway attached and detached without a client, and the
volume moved. After an orderly restart of the first gateway, the client's new write got `EPERM`. b565d36 accepts that write.

**Cause.** An attach and a move [in one interval](2922-a-resend-undid-a-detached-writers-write.md) count as a write. The writes of a proxied connection are never
confirmed, so its interval begins at the handshake.

**Not fixed, and not tried.** The pool could count a socket path at its first write instead of its attach.

**Test.** `tests/reproducers/clients/detached_idle_writer_fails_proxied_client.py`, which is expected to fail.
