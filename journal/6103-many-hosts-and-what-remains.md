# Many hosts, the gateway and NVMe, and what remains

These ran on quiet Zen 3 VMs with 32 vCPUs, on tmpfs and with polling threads, after [6100](6100-promoting-large-requests.md) and [6102](6102-thread-counts-polling-and-the-first-burst.md). None alternated with an earlier release.

## Many hosts

`bench/many_hosts.py --duration 4`, one run for each row. After a stall of 3 s, the last host should be served within 2 s more than a full queue takes.

| Server CPUs | Hosts | Writes/s | Share of 20 hosts' (target 80%) | A full queue, s | The last host, s | Result |
|---|---|---|---|---|---|---|
| 32 | 500 | 94,000 | 121% | 0.08 | 0.35 | Met |
| 32 | 2,400 | 80,000 | 102% | 0.48 | 1.32 | Met |
| 32, an experimental build with 6100 | 2,400 | 94,000 | 92% | 0.41 | **4.41** | Missed |
| 6 | 500 | 57,000 | 88% | 0.14 | **11.76** | Missed |
| 6 | 2,400 | 54,000 | 83% | 0.71 | **4.48** | Missed |

**Some hosts still starve, and not for memory**: 500 hosts hold 68 MiB. In the last row's timeline, the longest latency rose from 1.1 to 3.2 s in the 3.5 s before the stall, at a steady rate.
Two short runs with 500 hosts on 6 CPUs of a loaded machine showed the same rise for 1 to 2 s. Whether 6102 made it more likely is unknown. [4001](4001-reconnect-storm.md) has 0.79 s for 500 hosts on 4 CPUs.

The cause is not isolated. By reading, it is the unbounded bypass of the `FairQueue` ([5103](5103-front-ends-what-remains.md)):

1. While only its limit per iteration holds the scheduler, a host whose flow is empty starts at once.
2. Each such request is charged to its volume's account.
3. A waiting host of that volume gets its next finish tag behind all of those charges, so it is served once for many requests of its neighbours.

A probe that required `is_next()` for every bypass, and had no latency window, gave 81,000 writes/s and 1.18 s with 2,400 hosts on 32 CPUs. So it costs no throughput. It did not run on 6 CPUs, where it matters.

## The gateway and NVMe

| Row of `bench/deployed.py` | Result | Target |
|---|---|---|
| `volume-nbd`, three trials of 2 s | 147,000; 216,000; 202,000 requests/s, on 3.3 cores of the gateway | 200,000, or 130,000 as scaled |
| The same with a send buffer of 1 MiB on the Unix socket | 197,000; 198,000; 198,000. Not kept. | |
| `target-nvme`, one trial of 3 s | 342,000 requests/s, 91% of the native 375,000 | 80% |

## Next steps

1. Bound the bypass. Test it in the simulator with many hosts on few volumes and a loop that takes time, and repeat the rows with 6 CPUs.
2. The target load's first burst: let the generator touch its buffers before the start, and trace what the first 20 ms then wait for.
3. A saturated healthy pair still runs the [speed probe](6101-the-healthy-pairs-tail-was-the-speed-probe.md). One target load on too few threads had a latency of 590 ms, probably for that reason.
