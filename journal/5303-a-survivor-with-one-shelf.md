# A survivor with one shelf

## Problem

A survivor needs two durable copies of each record. [Forwarding](4304-forwarding-the-log.md) keeps both on shelves, and moves a byte from the controller's link to theirs. Its rival, the local log and one shelf that
the mailbox names, saves that byte altogether. Commit 6a4c5029 has it, as `journal.sole_shelf`, with a model and simulator tests. The next commit removes it.

## Design

| Step | What happens |
|---|---|
| Start | An owner without a mirror and with a complete disk log starts its local log. Once that has caught up, the record names it and one shelf. After a majority has that record, a group is durable on those two. |
| End | If either stalls for 300 ms, or a resync can start, the groups go to two shelves again. That needs no mailbox write, unlike the earlier guess. The record only notes where the period ended. |
| Release | The first checkpoint past that end removes the name. Only then can another shelf be named, or a resync finish. |
| Recovery | While a record names a shelf, a controller without a current journal must read that shelf. Its own local log replaces that only with `--from-disk-log`, because it can be an old copy. |

The model passes 24 million states with two epochs, two faults and a checkpoint, and 22 million with three epochs. It loses a write without the read of that shelf, and a copy without the wait for the record.
Four simulator tests pass, one of which removes that read. So do 200 seeds, with 114 such periods but only one recovery that waited for the shelf.

## Measurements

[Two pairs on separate machines](5300-two-pairs-on-separate-machines.md), with one program and alternating settings. Each figure is of both survivors, saturated with skewed 8 KiB writes, from 10 to 20 s after the kill:

| | Two shelves | Forwarding | One shelf and the local log |
|---|---|---|---|
| Thousand writes/s | 27.3 | 24.2; 33.8 | 22.5; 26.1; 23.1 |
| Sent by the survivor per host byte | 4.16 | 3.38; 3.03 | 3.05; 3.07; 3.07 |
| Sent by the shelves | 0.25 | 1.16; 1.24 | 0.29; 0.29; 0.31 |
| Written by the shelves | 4.09 | 4.16; 3.97 | 2.99; 3.02; 3.03 |
| The shelves' CPU time that other tenants took | 13% | 22%; 15% | 27%; 22%; 24% |
| Longest pause of a host, with the kill and the giveback, s | 0.55 | 1.5; 0.58 | 3.0; 1.3; 1.4 |

The guess was that the shelves limited a survivor there, so that a quarter less work for them would raise its rate. It did not. The runs with one shelf also met more stolen CPU time, so they do not prove it slower.
But it cannot hedge: a shelf that is slow without stalling sets the pace, where two shelves leave it for the spare within 10 ms. It was not run on tmpfs or on one machine's disk.

## Decision

Forwarding stays. One shelf gained no rate, and it loses writes if a survivor's device and that log disk are destroyed. It also needs that shelf for a takeover during the second after that shelf has failed,
and a damaged last record on it has no second copy to tell it from a torn one. It would be worth another look where the shelves' devices limit a survivor, whose writes it cuts by a quarter,
or if forwarding [keeps missing](5305-what-remains-at-full-size.md#misses) the limit on sent bytes.
