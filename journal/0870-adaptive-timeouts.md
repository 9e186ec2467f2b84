# Adaptive timeouts

## Problem

With fixed timeouts, `bench/detection.py quiet` paused hosts for 363 ms at a hang and 1,090 ms at a silent node or a cut link
(one trial each). The targets are 200 and 300 ms. [Performance](7290-figures-of-earlier-builds.md#detection) has the results.

## Transport

These were compared by reasoning. Only the last was built.

| Option | Drawback |
|---|---|
| Faster heartbeats on the pool's loop | Requests delay them. |
| TCP on a thread of its own | One retransmission timeout, 200 ms, uses the whole budget. |
| **UDP echoes on a thread of its own, on both networks** | A firewall may drop them, so the TCP timeout stays behind them. |

## What failed

| Attempt | Result | Now |
|---|---|---|
| Learn 8 times the threads' CPU waits during a stall | On a busy machine the hang timeout reached 2.8 s, and `test_readiness.py` failed. | Waits extend only the current stall. |
| Never learn from a reported hang | A partner that froze for 280 of every 300 ms was never bypassed as slow. | Recurring hangs below 350 ms count. |
| Replace an owner whose TCP connections are silent for 2.8 s | One false takeover in 4 minutes of congestion. | Four times the timeout while its echoes arrive. |
| An owner without shelves gives its pool up after a fixed 1 s | In 30 minutes of congestion, two pools moved and three were taken again by their owner. `detection.shelf_timeout` had expired in the case that was examined. | The same four times. None in 30 minutes. |
| Learn from every outage that recurs within 2.8 s | Two restarts of the partner raised the timeout to 2.8 s on a quiet network. | A new incarnation starts a new measurement. |

The fixed timeouts had no takeover in 12 episodes of congestion, one stale mirror by timeout, nine bypassed mirrors and a
pause of 17.9 s. The soaks in the docs ran before the change of the last row, and restart no controller.

## Idle CPU

A heartbeat thread used 1.15% of a core, or 230 us per tick through a veth bridge. An idle pair with two pools went from 8.4 to 13.1%.

| Option | Result |
|---|---|
| A datagram every 40 or 50 ms | By reasoning: still 2%, and an abrupt delay of 100 to 160 ms would look like a failure. |
| One thread per process | By reasoning: 2.3%, and state that pools share. |
| **No datagrams 10 s after the last request or late heartbeat** | 7.1 to 7.6%, against 7.7 to 8.5% with fixed timeouts, in three concurrent pairs of runs. |

The cost is that a node that goes silent while its pool is idle is detected after 1 s, as before. The watchdog polls every
20 ms instead of 10, which adds up to 10 ms to a hang. The saving comes from its wait for an exit, which woke every 10 ms.

## A failure under congestion

Hosts paused for up to 28 s, and detection was suspected. It takes at most 2.8 s. The rest is the takeover's round trips
of 400 ms, the hosts' own TCP, and above all step 4, which took 5.4 to 8.8 s when it read the log disks. With the fixed timeouts,
it took 51.6 s in one of two trials. The mirror is stale then because the health monitor takes the congested link for a faulty one, or after a timeout.

[Safety](0930-safety-with-adaptive-timeouts.md) has its own entry.
