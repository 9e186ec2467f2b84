# A resend after new writes, or on a second connection, was admitted

A model that had not written the code found it. A client with one unconfirmed write reconnected after a crash, and another process overwrote the
block. The client's resend undid that write if four new writes preceded it, or if it used a second connection. b565d36 has it too.

**Cause.** The [expected resends](2625-resend-after-early-reconnection.md) belonged to one connection, and were compared only with
its first four unconfirmed writes.

**Fix.** They belong to the process and the volume, and outlive the connection. While any remain, every write of that process is compared with them.

**Test.** `tests/reproducers/clients/resend_after_new_writes_undoes_write.py`, also with `--second-connection`, and `test_reconnecting_clients.py`.

**Cost.** A process that does not resend pays a hash and a mutex for each write, for 60 s after its first. Any other connection pays that once after each handshake.
