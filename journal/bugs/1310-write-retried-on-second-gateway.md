# A write that was retried on a second gateway landed late

A model that had not written the code found it. A client stayed connected to a paused gateway, repeated its unanswered write on a second
gateway, and overwrote the block there. The first gateway then applied the old write.

**Cause.** To the first gateway that write equalled one from a client that still waits for it.

**Fix.** The gateways of one machine and volume share files in `/dev/shm`. Each publishes a time before which it has finished all writes.
A gateway that applies a write while a peer is over 500 ms behind appends the write's digest to the peer's file, and suspends the peer's
session, before it answers. The peer looks for a write's digest before it submits the write and before its session resumes:

| The equal write arrived | The delayed write |
|---|---|
| After the peer had read the delayed one | Succeeds without being applied: both were pending together |
| Earlier, but over 500 ms after the delayed one may have been sent | Fails with `EIO`. A Unix socket has no timestamps, so it may be a new write. |

Other writes are not affected. Failing all suspended or old writes would turn attaches and takeovers into errors, and one writing gateway
for each volume would refuse a writer's other processes.

**Left.** A retry within 500 ms, with another range, or on a gateway of another machine, user, `/dev/shm` or time namespace is not recognized.

**Test.** `tests/reproducers/clients/write_retried_on_second_gateway_lands_late.py`, and `test_late_writes.py`.

**Cost.** Ten small file writes per second and volume. While a peer is delayed, each write is hashed and reported, in up to 64 MiB of
`/dev/shm`. After 4,194,304 reports, the peer's delayed writes all fail.

**Open.** `clients/retry_with_other_range_lands_late.py`, `clients/early_retry_on_second_gateway_lands_late.py`, `clients/retry_with_other_shm_lands_late.py` and `clients/retry_as_other_user_lands_late.py` show what is left, and are expected to fail.
