# A closed connection's write landed late after a failover between open connections

A model that had not written the code found it. A client had written a shared volume through two gateways. The first was cut off, the client closed
that connection, and wrote through the second. The old write then landed over the new one, even if its gateway was dead.

**Cause.** Only a connection's first write attaches the volume, and only an attach suspended the other gateways.

**Fix.** The owner keeps the ranges of the last 1,024 writes of gateways to each shared volume, and
[refuses a write that may predate another gateway's](../8100-one-order-for-nbd-connections.md#between-gateways). No record or message is new.

**Cost.** Such a write takes two more round trips, and the session's other writes are sent again. The refusal cancels that session's writes which
precede an `NBD_CMD_DISC`. Unshared volumes pay two map lookups for each write.

Two gateways with fio, 4 KiB random writes, 3 s, two alternating runs. Writes/s of each gateway. The machine's load average was about 90 on 32 cores, and the
earlier build was optimized while this one was not, so the figures show only that neither gateway starves.

| Load | Before | After |
|---|---|---|
| Separate ranges, depth 16 | 5,532 and 5,591; 5,049 and 5,097 | 2,387 and 2,343; 1,865 and 1,932 |
| The same 64 MiB, depth 16 | 6,246 and 6,400; 4,908 and 4,900 | 2,998 and 3,027; 5,020 and 5,079 |
| One block, depth 1 | 623 and 629; 613 and 613 | 216 and 217; 441 and 417 |

**Tests.** `GatewayWriteHistoryTest`, `GatewayFailoverTest`, and `clients/closed_connections_write_lands_after_failover.py`.
