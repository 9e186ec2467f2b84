# A resent write after a proxy has read its reply

A model that had not written the code found it. On a shared volume, QEMU behind a forking proxy resent a write and undid another host's.

**Cause.** `SIOCOUTQ` shows only that the proxy has read the reply, but the connection was recorded as drained or idle.

**Fix.** No write of a proxy's child is ever confirmed, so its record keeps the state from before its first write. The gateway sees the same
bytes whether the client got the reply or not, and refuses. An idle connection's `NBD_CMD_DISC` is now read even after its socket has closed.
A proxy that serves all clients in one process, or runs outside the gateway's PID namespace, is not recognized.

**Test.** `tests/reproducers/clients/drained_proxy_admits_resent_write.py`, also with `--no-restart`.

**Cost.** After a proxied writer of a shared volume ends without `NBD_CMD_DISC`, that proxy's clients get `EPERM` until it restarts.

**Open.** `clients/single_process_proxy_admits_resent_write.py` and `clients/proxy_outside_container_admits_resent_write.py` show what is left, and are expected to fail.
