# iSCSI on the front-end threads

## Problem

iSCSI was the last protocol whose sockets ran on the pool's loop or its I/O threads. Those threads passed bytes through a mutex, took at most 512 connections, and did not run in the simulator.

## Options

| What moves to the thread | Verdict |
|---|---|
| Only the socket, with every account on the loop and a window of unacknowledged bytes | `RemoteStream` under another name. The window of each of 16,384 sessions would be outside the memory budget. |
| Also `WriteTransfers`, as [4000](4000-front-end-threads.md) planned | An abort, a preemption and a reset each mark the commands that await data. All would need a round trip and NVMe's list of pending aborts. `BufferLease`s would have to work across the parts of the budget. |
| The socket, PDUs, digests, admission and the encryption of immediate data | Chosen. Sequence numbers, sessions, transfers and leases stay on the loop unchanged, so a PDU in a thread's queue is like one in the network. |

NVMe already had the moving, the holding of calls and the mirroring of the account. They became `HostTransport`, `TransportGroup` and `TransportHandle`, which both protocols use.

Three facts cross threads:

| Fact | How | Without it |
|---|---|---|
| A Data-Out PDU is paid for by a lease | The transport notes each R2T that it sends, and admits that many bytes without a reservation. | Data would wait for memory that only its own completion frees. |
| The session's unsent output | The loop reads it from `HostTransport::PublishedState` before it grants a lease. | A host that does not read would get 128 replies of 4 MiB. |
| The transport waits for memory | The same, for the stall check and the silence timeout | The loop would evict a session for the data that the transport refuses to read. |

The price is that the loop still copies and encrypts the writes that need an R2T. With the `FirstBurstLength` of Linux those are above 256 KiB, and with that of Windows above 64 KiB.

All iSCSI unit tests run a second time on threads. The rate of iSCSI on threads has not been measured on a quiet machine.

## NVMe reads still complete on the loop

On Zen 3, `target-nvme` reached 259,000 requests/s, and 277,000 when no read was passed on to another thread. The native protocol had 307,000 to 311,000 in other runs on that machine. That is 84 to 90%, so the aim of 80% needs no
completion on the threads, which at a handover would have to agree with the loop on who answers each command.

## What was deleted

`MovableStream`, `RemoteStream`, `IoThreadGroup`, their policy and buffers, and a socket's deferred close. The gateway had already used only `detach_stream`.
