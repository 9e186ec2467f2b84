# Open: a resend after new writes, or on a second connection, is admitted

A model that had not written the code found it. A client with one unconfirmed write reconnected after a crash, and another process overwrote the
block. The client's resend undid that write if four new writes preceded it, or if it used a second connection. b565d36 has it too.

**Cause.** The [expected resends](2625-resend-after-early-reconnection.md) belong to one connection, and `admit_resend()` gets only the digests
of its first four unconfirmed writes.

**Not fixed, and not tried.** They would have to belong to the process, and `Transmission::begin_write()` would have to pass every digest while any remain.

**Test.** `tests/reproducers/clients/resend_after_new_writes_undoes_write.py`, which is expected to fail. `--second-connection` shows the second case.
