# A closed connection's write landed late after a failover between open connections

A model that had not written the code found it. A client had written a shared volume through two gateways. The first was cut off, the client closed
that connection, and wrote through the second. The old write then landed over the new one, even if its gateway was dead.

**Cause.** Only a connection's first write attaches the volume, and only an attach suspended the other gateways.

**Fix.** The owner keeps the ranges of the last 1,024 writes of gateways to each shared volume, and
[refuses a write that may predate another gateway's](../8100-one-order-for-nbd-connections.md#between-gateways). No record or message is new.

**Cost.** Such a write takes two more round trips, and the session's other writes are sent again. The refusal cancels that session's writes which
precede an `NBD_CMD_DISC`. Unshared volumes pay two map lookups for each write.

**Tests.** `GatewayWriteHistoryTest`, `GatewayFailoverTest`, and `clients/closed_connections_write_lands_after_failover.py`.
