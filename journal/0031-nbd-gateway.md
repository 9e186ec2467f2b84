# The NBD gateway

## Writes that a client abandons

NBD has no request ID that survives a reconnect. A client that disconnects and writes again on a new
connection relies on its old writes not being applied later.

The first design blocked the export from the moment a connection closed until the pool had answered
that connection's requests. That is not enough: a closed socket still delivers its buffered requests,
and reports the close only after them. A paused Unix socket reports it at once, so each new
connection now blocks its export for four event loop iterations. With a socket buffer of several MiB,
`test_writes_left_in_a_closed_socket_do_not_follow_a_reconnect` read the old data in 10 of 10 runs
without this, and in 0 of 10 with it.

## Memory

A request is admitted before its payload is read, and a write is submitted only when all of it has
arrived. Forwarding a 32 MiB write in pieces would need less memory, but would apply part of a
request that the client never finished sending. Under fio with eight 4 MiB requests in flight the
gateway's peak resident size was 107 MiB.

## Speed: slower than nbdkit

fio with `--ioengine=nbd --bs=4k --numjobs=4 --iodepth=32`, alternately against the gateway and
`nbdkit memory`, three runs of 3 s each. The journal and the disks were on tmpfs. The gateway has one
thread, which polls briefly when it is busy. The 32-core machine was shared, so only figures in one
row are comparable.

| Load average | Gateway | Workload | Gateway IOPS | Its cores | nbdkit IOPS | Its cores |
|---|---|---|---|---|---|---|
| 13 | first version | random write | 91k to 95k | 1.0 | 178k to 244k | 7.7 to 9.3 |
| 13 | first version | random read | 120k to 131k | 0.9 | 194k to 201k | 5.4 to 7.7 |
| 40 to 50 | with `memcpy` | random write | 31k to 51k | 0.2 to 0.5 | 160k to 212k | 2.7 to 4.3 |
| 40 to 50 | with `memcpy` | random read | 54k to 74k | 0.6 to 0.8 | 167k to 172k | 4.9 to 5.4 |

In the first version the largest entry of the write profile, 18%, was `std::ranges::copy`, which
g++ 12 does not turn into `memmove` for a span of const bytes. Most of the other top entries were the
kernel's socket and wake-up code. The gain from `memcpy` has not been measured on an idle machine.

On an idle machine the single thread is the likely limit. A host that needs more can run one gateway
for each volume.
