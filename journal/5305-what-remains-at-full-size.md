# What remains at full size

Local logs and the comparison of speeds are the defaults, and have run on [two pairs on separate machines](5300-two-pairs-on-separate-machines.md). Forty pairs have not run with them.

## Misses

| Target | Result | Next step |
|---|---|---|
| A survivor sends at most 3.1 bytes per host byte | 3.6 to 4.0 at c8abe572 | Measure the [new rule](5002-when-to-use-the-log-threads.md) for forwarding, and count the forwarded share of the log. If it cannot be raised without latency, reconsider [one shelf](5303-a-survivor-with-one-shelf.md), which sent 3.05 to 3.07 at any group size. |
| 65% of iperf3's total divided by 2.5 | 61 to 65% on one cluster, and 43 to 51% on another | Reduce what a controller receives, chiefly garbage collection's reads |
| No pool moves without a fault | One verdict in 11 minutes, on a VM that was slow for at least 4 s | Run the 40 pairs for an hour and count. At that rate they would have one every 30 s. If so, require a factor of three, or more rounds for a smaller one. |

## Not run

- The control plane at full size: `bench/control_plane.py --pairs 40 --pools-per-controller 4 --hosts 5000 --volumes 20000`. The earlier costs per volume add up to 1.1 s for that listing, against a limit of 1 s.
- A local sync under PostgreSQL: `bench/deployed.py depth-1 postgres`, with `--set journal.log=` each value and `--memory-directory` on a device.
- `bench/scale_out.py` with 40 pairs, its `slow-link` scenario (the link was capped from outside), and `offered` for the whole five minutes.
- An independent check of the power losses. Those VMs also keep `O_DIRECT` writes, so only the simulator has dropped unsynced writes of a local log.
- The simulator's tests of slow disks and of admission with local logs.
- A device whose sync takes several milliseconds, where a local log is no longer hidden by the round trip to the mirror.

## The control plane

- The placement loop opens two TLS connections to each pool every 2 s. Persistent connections would remove most of an idle manager's CPU time.
- Creating a volume takes about twelve etcd transactions, or 6 ms of etcd's CPU time and 2.3 ms of the manager's.
- `find_host_by_iqn` visits every host.
