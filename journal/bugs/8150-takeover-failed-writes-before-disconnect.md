# A completed takeover failed the writes before an NBD_CMD_DISC

A model that had not written the code found it. One gateway wrote a shared volume. A second after a takeover, all 8 writes before an `NBD_CMD_DISC` failed with `EIO`.

**Cause.** Since [8101](../8100-one-order-for-nbd-connections.md#between-gateways), a new owner assumed that another gateway had written every range. It refused the
session's next write, and the resumption cancelled the writes of the ended connection.

**Fix.** The owner does not assume that if the claim's counters show that the volume has only ever had this boot and socket path. The attached writers
would not suffice: another gateway can write and detach while the first is cut off. The counters exist from feature level 4, so they miss a gateway that has not attached since before that level.

**Cost.** One check for each shared volume and owner.

**Still open.** The writes still fail after a takeover if the volume has had another writer, boot or socket path, or a later writable mapping, and after another
gateway's write of a different block. The client gets `EIO`, and nothing acknowledged is lost. Cancelling only after a real overlap was considered and not built. It would let
an old write land after a failover's first new write, which docs/hosts.md excludes after an `NBD_CMD_DISC`, and a new owner knows no ranges.
See `clients/second_gateway_fails_writes_before_disconnect.py`.

**Tests.** `SharedVolumeGatewayTest`, and `clients/takeover_fails_writes_before_disconnect.py`.
