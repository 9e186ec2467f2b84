# Front-end threads

## Problem

At 6cec25df a survivor reached 44% of `bench/baselines/deployed_roofline.cc`. A request crossed an I/O thread, the loop, a reader and
the I/O thread again. I/O threads belonged to one pool, started 13 to 23 ms after a takeover, took at most 512 connections, and
did not run in the simulator.

## Design

A controller has one set of threads. A pool reaches each through its own `WorkerLoop` handle (`Runtime::share_worker`), whose parent
is that pool's loop. So the store's readers moved onto them without a change, each pool's hang detection covers them, and the simulator runs them.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What crosses to the loop | Parsed requests with prepared writes, in one vector per iteration (`ThreadLink`) | Bytes, as with `MovableStream`: the loop would keep parsing and encrypting, with a mutex and a callback for each stream |
| Fences and cancellations | Nothing new. The loop checks each request on arrival, and a connection's end follows its requests in one queue. | Draining every thread before a fence completes. A request in a queue is no different from one in a socket, which a fence cannot drain either. |
| Keepalives | The loop answers them, and they are charged like requests | The thread answers: hosts would take a hung loop for alive, and a flood would have no bound |
| Memory budget | A part for each thread, and one shared counter of claims that are rounded up by 128 KiB | Equal fixed parts: with 12 threads, one stream's 17 MiB exceeds its part. One exact atomic: four contended updates for each request. |
| Light load | Active connections move to the loop | Always on threads: two more wake-ups for each request. Starting on the loop: a new owner would meet its resends there. |

A thread grants what it releases to its own connections at once, and others only poll. Without more, a thread that holds nothing would starve. So a thread with
waiting connections claims an equal share, which the others see as used.

### Moving a connection with requests in flight

The loop asks the old thread to release it, and holds its replies until the connection has come back. Its memory travels as a `PortableCharge`. A read that the old
thread completes meanwhile returns through the loop. Waiting for an idle moment does not work, because a busy connection has none.

A thread's own replies release their memory at once, and the loop only counts them. When an epoch or a connection ends, one settlement releases the difference.
A message for each such reply would have been simpler, but charges each read twice for a round trip, and costs the loop a message for each read.

### NVMe

`QueueTransport` moves like a native connection, and the association stays on the loop. Running all NVMe unit tests a second time on threads found two mistakes:

- A command in transit was charged by both threads, so the reported use was 4.6 MB of a share of 3.1. The receiver now sends a credit with its acknowledgement.
- A thread passed on 32 Deallocate commands of 256 ranges at once. It now waits for the loop after each.

Fused operations bring their queue back to the loop. The retry guard must know that TCP has delivered a status before the next command of any queue, which a message could not guarantee.
Threads do not answer NVMe reads themselves: at a handover the loop completes every open command with a path error, and a command must not complete twice.

## Measurements

Zen 3 with 32 vCPUs, polling threads, tmpfs, deployed pools of 2 GiB, `bench/deployed.py`. **Each figure is one run of 4 s**, and the new ones include
this release's other changes: the forwarding of logs, parallel checkpoints and the shelves' threads.

| | 6cec25df | New |
|---|---|---|
| A survivor's capacity; its share of the roofline's 568,000/s | | 321,000/s; 56% |
| Peak: write p99; read p99, ms | 201; 188 | 49; 40 |
| Peak: write p50; read p50, ms | 0.51; 0.37 | **3.0; 1.37** |
| Depth 1: write p50; read p50, µs | 155; 156 | **195**; 169 |
| Idle servers, % of a core | 7.5 | **13.7** |
| Capacity on 4 CPUs, writes/s | 35,094 | 34,581 |

The aim of 75% is missed. At capacity a request takes 27 µs on the front-end threads, 22 on the shelves and 4.6 on the loop, and no thread is busy all the time.
The causes of the three regressions are not separated. In an idle controller on a loaded machine, the front-end threads woke 198 times a second and took 4.8 of 33 ms/s,
because each has three `ShelfClient` ticks for each pool.

### Many hosts

`bench/many_hosts.py`, writes/s of one run each. 6cec25df kept 13 to 20% of its rate with 2,400 hosts on 6 CPUs.

| Server CPUs | 20 hosts | 500 | 2,400 |
|---|---|---|---|
| 4, without front-end threads | | 35,218 | |
| 6 | 38,159 | | 35,128; **43,168** without turns |
| 32 | 47,070 | 70,458 | 65,880 |

All but that one ran with *turns*: among more than 64 flows, `FairQueue` started up to 64 KiB of a flow at once (e774fa8d), so that its replies would share a send.
The guess was that one send for each reply limits the rate. Turns gained nothing, raised the longest latency of `ManyHostsTest` on slow disks to 23 s, and are removed. Their first form charged a turn afterwards, and let 200 new flows take 16 times their
volume's share for a round. Raising the smallest receive to 16 KiB broke the read-ahead's bound, so only the rest of a TLS record is received at once.

## Unfinished

1. iSCSI still uses I/O threads. Its admission needs the session's transfers and `BufferLease`s, so `WriteTransfers` must move to the thread with the connection's framing, and
   leases must work across budget parts. `nvme/queue_connection.cc` has the holding and moving that it would share.
2. Then only the mirror, the disk log and the gateway use `MovableStream`. A log thread that owns those connections would let it, `RemoteStream` and `IoThreadGroup` go.
3. With fewer than 6 cores, and for iSCSI, hosts' sockets share the loop's epoll with the partner's, without a priority.
4. Each thread's `BufferPool` may keep 64 MiB of free buffers, outside the budget.
5. A front-end thread's largest costs of its own are map lookups: `select_entries` 4.3% and `find_shared_page` with its mutex 4.7%. The kernel takes 37%, and TLS 11%.
6. The peak's median. Take out the forwarding of logs first, which adds a hop to a commit. Then try placing a medium load on fewer threads, whose batches are larger.
7. Idle CPU: stop the tick of a reader's `ShelfClient` while it has no request.
