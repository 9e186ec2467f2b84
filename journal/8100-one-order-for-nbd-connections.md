# One order for the connections of an export

## Problem

Testers found [four ways](bugs/8100-writes-of-an-ended-nbd-connection-landed-late.md) for a closed connection's write to land over a newer one. Which mechanism
ordered two connections depended on the gateway's numbers of volumes and cores, and the tests had covered only a gateway with one volume.

## Within a gateway

A connection ends when its client closes it or shuts it down, or when the gateway reads its `NBD_CMD_DISC`. A request waits until each connection that has ended
before the request's own has no write left. `ConnectionOrder` holds that order for every export, on any number of threads.

| Question | Answer |
|---|---|
| Which of two half-closed connections waits? | The one that ended later. The earlier rule, that the newer one waits, is wrong if a client ends its newer connection first. An epoll set with `EPOLLONESHOT` reports hang-ups in their order, and a mutex makes taking and recording one atomic. |
| How does a sibling's last write get read, if its client reads no replies? | After a hang-up, the input is bounded by the socket's buffer. Reads that lack memory are put aside as headers, and writes are admitted regardless of unsent replies. |
| Why not drop a half-closed connection's input? | libnbd shuts the socket down after `NBD_CMD_DISC`, and the protocol requires that earlier requests are executed. |
| What about an unread `NBD_CMD_DISC` without a shutdown? | A resumption finds it with `MSG_PEEK`. A sibling on the same gateway does not, so there the client must shut the socket down before it retries, as libnbd does. |

## Between gateways

Only the first gateway can see that its connection has closed, and it looks when its session resumes. So the pool must force a resumption before a write that may be older than another gateway's.

| Option | Result |
|---|---|
| Each resumption suspends the other gateways | Exact, but not built. Two busy gateways would suspend each other at every round trip, and the one with the longer round trip would never write. A cluster file system is the main use of a shared volume. |
| The same, only for gateways of one boot | Not built: the same starvation on one machine. |
| Refuse a write whose range another gateway has written since the session's last refusal | Chosen. No acknowledged write is overwritten, whatever the timing. Gateways that write different blocks resume about once per 1,024 writes of the others. |

The history is only in the owner's memory. What it has forgotten, and all that precedes a takeover, conflicts with every range, [unless the volume has only ever had one gateway](bugs/8150-takeover-failed-writes-before-disconnect.md). The refusal is an ordinary result record,
so replay and earlier gateways need no change.

The range alone would let an old write to a block that nobody has rewritten land after the client's first new write. A gateway that is cut off or paused is silent, so after 100 ms without a write, any
other gateway's write conflicts. An old write to such a block can still follow a failover that takes less than that.

A gateway that writes one block continuously would win every race against a resumption. A write that is refused twice therefore gets priority, and the others' writes of its range are retried.
