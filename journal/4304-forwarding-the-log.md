# Forwarding the log

## Problem

A survivor carries both loads on one machine's links, and sent each byte to two log disks: 4.1 bytes per host byte with checkpoints.

| Option | Sent | Result |
|---|---|---|
| A. One shelf forwards each group to the second | 3.0 | Built. The copies, the recovery and the tolerated failures stay as they are. |
| B. The local log and one shelf that the mailbox names | 3.0 | Not built, so not measured. It would also save a byte of shelf traffic and of shelf writes, and a hop. |

B weakens these, and A none of them:

| Failure | With B |
|---|---|
| The link fails, the owner dies, and the named shelf is down | Offline until one of the two returns |
| A survivor's device and that log disk are destroyed | Writes are lost |
| A survivor loses power, and that shelf does not return | Only the local log has the newest writes, and nothing can show that it is an old copy |
| That shelf stalls | Each change of shelves waits for a mailbox write, where a hedge needs none |

## How the second shelf is authorized

| Option | Result |
|---|---|
| The first shelf sends a whole write, with a generation that rerouting revokes | Needs a revocation round trip before each lap, and the replies depend on the first shelf. Not built. |
| The controller sends the request, and the first shelf only the data | Chosen. Data without a request is never written, so nothing needs revoking. Each shelf answers the controller itself, so hedging and repair are unchanged. If the data is late, the controller sends it too. |

The data has no checksum of its own. A bit that flips in the first shelf's memory can now reach both disks, where the group's parity rebuilds it.
Another pass over each byte would have cost the loop about 0.25 µs per 8 KiB, by the CRC's rate.

## What failed

The first version kept one shelf as the source. A slow link to it then delayed both writes alike, so no shelf looked slow, and a survivor waited 89 ms where
it must wait less than 25 (`SurvivorStopsWaitingForOneSlowShelf`). The shelves now take turns, and only a shelf's own turn counts as its latency.

Writes below 32 KiB go to both shelves, so one request at a time has no further hop. The limit is a guess that no measurement has refined.

[4303](4303-local-logs.md) has the bytes. The p90 latency of a database beside large writes, on simulated devices of 50 MiB/s, was 16.4 ms with and without forwarding, as the mean of 20 seeds.
It exceeded the 20 ms of `LargeWritesLeaveLittleInTheUncommittedLog` in 2 of those seeds with it, and in 1 without.
