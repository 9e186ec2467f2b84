# Survivors and power losses on eight pairs

These ran on the 57 VMs of [the check of the verdicts](6301-verdicts-among-eighty-controllers.md#the-check), except for the first column, which is of two pairs.

## A saturated survivor's bytes

From 10 s after the kill, per host byte, with skewed 8 KiB writes:

| | 2973aad4, two runs | 64710bda | The same with the experiment below |
|---|---|---|---|
| Sent by the survivor | 4.09; 3.57 | **2.99** | 2.92 |
| Sent by the shelves | 0.72; 0.90 | 1.26 | 1.26 |
| Logged by the shelves | 2.59; 2.43 | 2.13 | 2.13 |

Checkpoints take about 1.8 of what is sent. At 2973aad4, they kept 11 to 19 MB in the survivor's sockets, so log writes were late, and each late one started a hedge or suspended [forwarding](../docs/takeover.md#forwarding).
64710bda lets the timeout follow the queue, and meets the target of 3.1.

A build that counted the log's bytes changed its rule every 4 s, so that all rules met the same noise:

| While the link has a queue | Sent per log byte | Of that, in hedges | A pool's writes/s |
|---|---|---|---|
| As at 64710bda | 1.15 | 0.19 | 7,170 |
| A timeout of at least 150 ms; 400 ms | 1.11; 1.13 | 0.12; 0.15 | 7,270; 7,250 |
| A lagging shelf is replaced without a hedge; and late data waits 400 ms | 1.18; 1.13 | 0.23; 0.16 | 7,020; 7,260 |

None of the four was kept, because no shelf lagged in any of them, so their differences are noise. The timeout was already about 410 ms. Every hedge was the periodic comparison of a slow shelf with the spare.

An earlier run with the new rule gave 3.62. Its source had been patched while the compiler ran, so the program probably lacked the patch.

## Power losses

Eight clients of the [record check](../tests/record_check/README.md), on one machine, sent 500 requests/s each through the library to four shared volumes, one in each pool of two pairs. A power loss killed a machine's
processes without closing their connections, and dropped its unsynced writes. It kept the boot ID and writes with `O_DIRECT`, so only the simulator has dropped writes of a local log.

| Power loss of | Back after | Longest time without a reply |
|---|---|---|
| Both controllers; later every shelf and the manager too | 4.5 minutes, because the machines had also lost their unsynced cluster files | 271 s |
| Both controllers | 3 to 5 s | 4.1 to 4.7 s |
| One controller, and 10 s later the survivor | 2 to 5 s, only the survivor | 4.6 to 5.1 s |
| Every shelf, controller and manager | 4 to 6 s | 5.8 to 6.3 s |

All 548,986 requests succeeded, the checker found no violation, and all 16 pools returned to `in_sync` without a command. One pair's clients, with 16 requests each in flight, barely exceeded their rate,
so their backlog reached 28 s. The checker is independent of the product's authors, but the choice of these faults is not.
