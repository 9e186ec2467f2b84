# The pause at a kill

## Problem

Under the target load, a kill paused hosts for 80 ms in the median and for 101 to 227 at worst, against 50. [6000](6000-a-survivors-pauses-and-latency.md#the-pause-at-a-kill) blamed the taken pool's loop.

## Trace

32 quiet vCPUs, tmpfs and polling, 268,000 requests/s. The takeover's steps took 3 to 8 ms, nearly all to open the store. A temporary counter in the new owner's scheduler gave this for one kill in a burst, with its windows switched off:

| Milliseconds since its first request | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|---|---|---|
| Hundreds of arrivals | 20 | 13 | 13 | 13 | 11 | 19 | 18 | 18 |
| Hundreds of replies | 2 | 3 | 9 | 6 | 12 | 22 | 24 | 18 |
| The longest time from a request's start to its reply, ms | 7 | 19 | 28 | 39 | 47 | 56 | 67 | 75 |

So the pause is not a queue that drains in order. The very first requests finish last, although they have started at once. In a profile, the loop was 76% busy, and five front-end threads 98 to 100%.

A new owner's map cache is empty. Even in this pool of 2 GiB, a read passes about two levels of the ownership tree and four of the location tree before its data.
Each of those round trips waits behind the backlog of its front-end thread.

## Options

| Option | Result |
|---|---|
| No latency window and no throughput window | 109; 51; 79 ms, against 116; 57; 81. The guess that they starve a busy volume was wrong. |
| Load the map before serving | It adds the round trips to every pause, and a slow disk's too. Not built. |
| The worker loads both trees from the top, beside the first requests | Chosen. Its connections have no backlog. It loads only whole levels, at most 4,096 pages of a tree, and starts no batch after 30 ms. |
| The partner keeps a warm cache | It would need the store open, and a pin on the owner's checkpoints. Not built. |

**The prefetch's own gain was not measured.** A simulator test shows only that a read after it loads no page. [performance.md](../docs/performance.md) has the pause of the release, which includes it.

## What stands in the way

- **A survivor has no spare capacity in a burst**, which offers about 400,000 requests/s. In the kill above, the hosts got 1,200, 2,000, 2,000, 2,700, 3,200 and 3,600 replies in the first six intervals of 10 ms, against 4,000 each.
  That leaves 9,300 requests behind. Even in arrival order, the taken pool's share of 240,000 requests/s needs 39 ms for them.
- **The front-end threads are unevenly loaded.** Five were saturated and six 64 to 86% busy, and connections move only every 20 ms.
- **A giveback has 20 to 30 ms** between the old owner's last request and the new owner's first, by the two logs. The old owner's teardown, which waits for each front-end thread in turn, is the suspect. It was not traced.
