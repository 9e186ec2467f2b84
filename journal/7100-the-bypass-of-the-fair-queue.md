# The bypass of the fair queue

## Problem

With 500 hosts on 6 CPUs, some waited for 11.8 s after a stall ([6103](6103-many-hosts-and-what-remains.md)).

## Cause

A backlog starts 256 KiB of work in each step. While only that limit held it, a host with an empty flow started at once, and was charged to its volume. A waiting host of that volume then got its next turn behind all those charges.
So the hosts that happened to be outside the queue stayed outside, and took most of the pool.

`LongIterationTest` reproduces that in the simulator, with 100 hosts and iterations of 5 ms. In one second, hosts completed 83 to 272 writes. They must now be within one queue depth of each other.

## Options

`bench/many_hosts.py --duration 3` on quiet Zen 3 VMs with 32 vCPUs, on tmpfs and with polling threads. Each value is one run. The first row is from 6103, on another VM.
Each cell has the thousand writes/s, and then the seconds until the last host is served after a stall of 3 s. That should be at most 2 s more than a full queue takes.

| Design | 6 CPUs: 20 hosts | 500 | 2,400 | 32 CPUs: 20 hosts | 500 | 2,400 |
|---|---|---|---|---|---|---|
| Any empty flow bypasses | 65, 0.07 | 57, **11.8** | 54, **4.5** | 78, 0.04 | 94, 0.35 | 80, 1.3 |
| **Only the first in the fair order does** | | 45, 0.42; 54, 0.46 | 39, 1.96; 40, 1.81 | | | |
| The same, with turns of 96 KiB of work while only the CPU limits the queue (dd067009) | 75, 0.05 | 53, **3.4** | 42, **11.1** | 93, 0.04 | 96, 0.47 | 98, **4.0** |

The second row is the product. Its runs had no load of 20 hosts before them, unlike the third row's. On a loaded machine and in the full order, two runs on 6 CPUs gave 0.74 and 0.80 s with 500 hosts, and 4.4 and 2.7 s with 2,400, where 3.6 and 3.5 were allowed.
Before the stall, their longest latency stayed within 1.8 times a full queue's.

**Fairness costs throughput on few CPUs.** 2,400 hosts get 54% of the 75,000 writes/s of 20, where the target is 80%. The earlier 83% came from serving a part of the hosts.

My guess was that one request per turn costs a system call for each reply and each new request. Longer turns refuted that: they gained nothing, and hosts starved again, for a reason that I did not find.
The other suspects are not measured. A waiting write has left every cache, and is verified once more before it is journaled. And 2,400 hosts hold the memory budget at its limit, so each request waits for its own grant.

One volume's writes were 111,000 ± 17,000 per second with the change and 109,000 ± 29,000 without, in four periods of 250 ms each. That shows only that there is no large loss.
