# The event loop: epoll, and polling that yields

## Problem

A mirrored write crosses loopback TCP four times. With blocking waits that takes about 110 µs, and
with polling 35 µs, so the latency target needs polling. The same binary must also be idle without
load and usable on 2 cores, where a polling thread can occupy the core that its peer needs.

## Sockets: epoll or io_uring

A throwaway program relayed 4,160-byte records between three threads with each mechanism. Median of
three 1 s runs on a 32-vCPU EPYC VM that was **shared and overloaded** (load average 70), so only large
differences count.

| Mechanism | Depth 1 p50, polling | Blocking | Depth 64 writes/s, polling | Blocking |
|---|---|---|---|---|
| epoll with `recv` and `send` | 38 µs | 50 µs | 419k | 255k |
| io_uring `RECV` and `SEND` | 128 µs | 57 µs | 218k | 207k |
| The same with `DEFER_TASKRUN` | 44 µs | 53 µs | 402k | 184k |

The design assumed io_uring for everything. Polling its completion queue without system calls was the
slowest option, presumably because each receive completes in task work that has to interrupt the
poller. `DEFER_TASKRUN` only draws level with epoll. Multishot receive and `SQPOLL` were not tried.

Sockets therefore use level-triggered epoll. It also needs no buffer for an idle connection and no
cancellation when a callback destroys a stream, and hosts work where io_uring is disabled. Disks use
io_uring, with one ring per file that the loop watches like a socket.

## When to poll

`build/relay_benchmark 12000 DEPTH 4160 1` runs the same relay on the real event loop and connections,
with a copy into a journal at each server. Variants were built by editing `src/uring/poll_policy.h`
and the `sched_yield` call. Median of three 1 s runs at depth 1, on an otherwise idle 32-vCPU EPYC VM.
Each row adds one change.

| Policy | 32 cores: p50 | 2 cores: writes/s | 2 cores beside 2 busy loops: writes/s |
|---|---|---|---|
| Always block | 138 µs | 6,900 | 5,800 |
| Poll for 200 µs while events are frequent | 36 µs | 6,400 | 3,000 |
| Call `sched_yield` between polls | 40 µs | 23,400 | 490 |
| Block for 100 ms after a yield of over 500 µs (chosen) | 40 µs | 24,800 | 5,400 |

- Yielding makes polling pay on 2 cores, because the thread that has work gets the core at once.
- Yielding alone is 12 times worse than blocking beside CPU-bound processes: each yield gives away a
  whole time slice, and p99 is 8 ms. A slow yield shows exactly that case, so it turns polling off.
- A 50 µs window gave 146 µs, no better than blocking. The window must exceed the round trip of
  *blocking* peers, or events never look frequent. A 500 µs window gave 37 µs, within the noise.

## Distance from the roofline

The roofline is a polling relay with no framing that receives straight into the journal, in the same runs.

| | Roofline | Event loop and connections |
|---|---|---|
| Depth 1, p50 | 35 µs (30 to 36) | 40 µs (38 to 41) |
| Depth 64, writes/s | 414k (398k to 467k) | 326k (272k to 406k) |
| Depth 256, writes/s | not measured | 382k (339k to 457k) |
| 1 MiB records at depth 8 | not measured | 1,087 MiB/s (1,049 to 1,413) |

At depth 256 the three threads, client included, use 7.8 CPU-seconds per million writes. The loop
copies each small record twice more per hop than the roofline does: out of the receive buffer, and
into the output queue. Receiving straight into the journal is the untried next step. Sends of 32 KiB
or more bypass the output queue; that threshold is an estimate and was not tuned.
