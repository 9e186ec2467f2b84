# Suspended writes consumed a volume's limit

A model that had not written the code found it. Two gateways wrote separate blocks of a shared volume with a limit of 10 IOPS, and completed 6.1 writes/s.

**Cause.** The limit left more than 100 ms between a session's writes, so each was [refused once](../8100-one-order-for-nbd-connections.md#between-gateways).
The scheduler charged both the refusal and the repetition.

**Fix.** A write that fails with `kWritesSuspended` is not charged, and its repetition uses its turn. The same script measured 10.3 writes/s, as with one gateway.

**Cost.** One lookup in the duplicate table for each write to a volume with a limit. The refusals still take two round trips.

**Tests.** `GatewayFailoverTest.SuspendedWritesAreNotChargedToTheVolumeLimit`, and `clients/refused_writes_consume_volume_limit.py`.
