# The write path, and what is left

## Where a write's time goes

One volume at saturation with 8 KiB writes, on Zen 3 with 32 vCPUs and tmpfs; one run each, from [5001](5001-log-threads.md#what-each-change-gains), before the limits of [5002](5002-when-to-use-the-log-threads.md).
The times include polling, so a stage's limit is at least the rate that its time gives.

| Stage | Its passes over the bytes | Local logs: µs (busy) | Limit, thousand/s | Disk log: µs (busy) | Limit, thousand/s |
|---|---|---|---|---|---|
| Loop | A copy, and a checksum if the write has waited | 7.8 (97%) | 128 | 8.1 (73%) | 123 |
| Log thread | A checksum and a file write; or parity, a checksum, TLS and TCP | 5.6 (70%) | 179 | 10.8 (98%) | 93 |
| Mirror thread | TLS and TCP | 7.7 (96%) | 130 | 7.9 (72%) | 127 |
| The partner's loop | TCP, TLS, a copy and a checksum | 7.9 (99%) | 127 | 8.0 (71%) | 125 |
| The partner's log thread | A checksum and a file write | 7.1 (89%) | 141 | | |
| The busiest shelf's loop | TCP, TLS and file writes, also of checkpoints | 5.8 (72%) | 174 | 10.2 (93%) | 98 |
| **Measured** | | | **125** | | **91** |

All servers together still take 118 to 130 µs per write. With local logs, 47 of them were the front ends', against 13 elsewhere, probably because they polled for the small batches of paced writes.

## Against the targets

| Target, scaled by 0.6 | Result |
|---|---|
| 120,000 writes/s on one volume | 125,000 with local logs, in one run. 91,000 with the disk log. |
| 1,230 MiB/s of streams | Missed: 1,195 and 754 |
| A p99 of 2 ms | Missed: 8 to 19 ms for writes at 200,000 requests/s in the quiet runs, and 4 to 11 for reads |
| A pause of 50 ms at a kill | Not measured on a quiet machine. On a loaded one, the detection took 1 to 2 ms and the fence 1 to 2. |
| A commit log's latency beside streams | Not measured |

The loop alone does not limit a pool: three other stages are within 4% of it, and at saturation a write waited for checkpoints. So partitioning is not designed yet. It would
have to give each part its own mirror connection and encoders too.

## Next steps

1. Measure each stage with `WorkerLoop::get_busy_time`, which excludes polling, once checkpoints drain faster.
2. Explain the healthy pair's median at 200,000 requests/s. It was 1.3 to 2 ms for reads too, and also without log threads, against 0.4 to 0.8 at the peak and 0.6 to 0.9 on a survivor. Time a read's ownership check first.
3. Record a kill's timeline in 10 ms steps at a load whose bursts the survivor carries. A shelf opens its forwarding connection at its first forwarded write, which is now in the backlog
   after a takeover, so connect at the reservation.
4. Check the bytes that a saturated survivor sends on separate machines, with the new rule for forwarding.
5. The shelves' log writes still run on their loops, beside a survivor's ownership checks. Move `kWriteAndForward` to a data thread, with a forwarder of its own. Then use two log threads, chosen by the target shelf so that transfer IDs stay in order.
6. For streams beyond 1.2 GiB/s, the mirror needs a second connection, and the partner a thread for each.
7. Seeds have few large writes, so only directed tests have more than two groups outstanding. The fault `stall_thread` reaches the log threads only with few front-end threads.
8. `SharedSend::Release` has one value in use, and can go.
