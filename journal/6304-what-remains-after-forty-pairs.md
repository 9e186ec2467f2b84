# What remains after forty pairs

This replaces [5305](5305-what-remains-at-full-size.md).

## Misses

| Target | Result | What stands in the way | Next step |
|---|---|---|---|
| 65% of iperf3's total divided by 2.5 | 51% on 40 pairs, and 55 to 57% on eight | The tunnels spend CPU time on both directions, and a pair runs at the pace of its slower controller. [Undisturbed pairs](6300-forty-pairs.md#where-the-time-goes) would reach 61%. | Measure on duplex links. Removing all garbage collection and metadata would save 14% of the bytes. |
| 1.2 million writes/s | 1,155,000 | Controllers that lost over 30% of their CPU time kept their pools | Run the 40 pairs with the [new rule](6301-verdicts-among-eighty-controllers.md) and the new forwarding |
| The 90th-percentile pool's p99 within 5 times the median's; no pause over 5 s | 13 times; 7.7 s | The same, and a starved survivor, which nothing can replace | The same. Most verdicts ended after 12 s, when the idle controller probed well; a longer first hold is untried. |
| Register a host in 100 ms | 72 ms on one machine, and 327 ms on 281 before the [last changes](6302-the-control-plane-at-full-size.md) | It waits for the slowest of all pools | Measure again. A new host could be confirmed once it is in etcd, since a mapping carries its record. |

A run of 40 pairs with both releases took 24 minutes and 295 core-hours, of which 4.5 minutes were the preparation. Each load needs about a minute for reading the pools before and after it.

## Not run

- A local sync under PostgreSQL: `bench/deployed.py depth-1 postgres`, with `--set journal.log=` each value and `--memory-directory` on a device. [At depth 1](5300-two-pairs-on-separate-machines.md#latency) the mirror's round trip hid it.
- A survivor's bytes with eight shelves.
- A device whose sync takes several milliseconds, and the simulator's tests of slow disks and of admission with local logs.

## Open

- A comparison asks for five times the traffic in use. It costs a saturated pair 18% of its rate for about 2 s, every 10 to 80 s.
- `pool create` creates its pools one after another: 52 s for 80.
- `test_policer_under_heavy_load_moves_no_pool` [once moved a pool](bugs/5801-failures-of-complete-runs.md) because the owner called its network impaired. 32 instrumented runs, some with the disk log or with stalled checkpoints, did not repeat that.
  Under the policer the hosts' path is always degraded, and only the traffic excuses it: at least 25 MiB/s in those runs, against a limit of 15. The shelves' paths stayed sound.
  **One of those runs failed for another reason.** At a load average of 185 on 32 cores, the watchdog reported a hang that ended 40 ms later, while both pools' loops kept running, so another thread had stalled.
  The watchdog now logs the stall and the threads' waits. Any test that forbids a takeover with the adaptive `watchdog.hang_timeout` can meet this.
