# An idle writer of the machine failed the only active client after a gateway crash

A model that had not written the code found it. A standby gateway without clients, or a killed library client, was listed as a writer.
After a crash of its own gateway, a busy QEMU got `EPERM` for every write. 656b057d caused it.

**Cause.** The reconnect guard counted every attached writer of the boot as one that had written.

**Fix.** The pool reports an ID of the last write that did not come through the gateway's socket (`LastWrites`), and the client's record
stores it. If it is unchanged at the reconnection, no other writer has written, and the client resumes.

**Left.** The IDs are not checkpointed. If the pool runs an earlier release, or a takeover, restart or move between the last query and the
reconnection has changed the ID, an attached writer still counts. An idle writer that begins to write between the reconnection and
the resend is treated as in [2625](2625-resend-after-early-reconnection.md).

**Test.** `tests/reproducers/clients/idle_local_writer_fails_client_after_crash.py`, and `test_reconnecting_clients.py`.

**Cost.** One hash table lookup for each write on both controllers, and an optional field in the query protocol.

**Open.** `clients/idle_writer_on_earlier_pair_fails_busy_client.py` and `clients/takeover_beside_idle_writer_fails_busy_client.py` show what is left, and are expected to fail. A planned takeover or giveback alone did not show it, because the partner has the IDs too. The second script restarts the controllers.
