# A resent write after a proxy has read its reply

A model that had not written the code found it. On a shared volume, QEMU behind a forking proxy resent a write after an orderly
restart of the gateway, and undid another host's write. It is still open. b565d36 has it too; the strict rule of 1306 had closed
it, and 1351 reopened it.

**Cause.** `SIOCOUTQ` shows only that the proxy has read the reply, but the connection is recorded as drained.

**Fix.** None yet. A connection with a proxy parent should never count as drained or idle.

**Test.** `tests/reproducers/clients/drained_proxy_admits_resent_write.py`, which is expected to fail.

**Cost.** None.
