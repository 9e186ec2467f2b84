# A resend undid another process's write if its client had reconnected first

A model that had not written the code found it. A client reconnected after a crash, another process overwrote the block, and the client then resent its write.

**Cause.** The guard decided only at the handshake, which also discarded the digests of the replaced record.

**Fix.** The registry keeps those digests until they are resent, or for 60 s after the first write. Another process's write marks them, and
the resend then gets `EPERM`. So does a write of another attached writer of the machine, which the gateway queries every second.

**Left.** That second, a second crash before the resend, and a record of more than four writes. Such a record stands for any write, so
a mark would fail a client that has long resumed. QEMU resends at once.

**Test.** `tests/reproducers/clients/resend_after_early_reconnection_undoes_write.py`.

**Open.** `clients/prompt_resend_undoes_write_of_second_gateway.py`, `clients/resend_after_second_crash_undoes_write.py` and `clients/resend_of_five_writes_undoes_write.py` show what is left, and are expected to fail.
