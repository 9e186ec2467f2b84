# The promise check of compression and live moves

A model that had not written the product's code checked the real programs. No acknowledged write was lost, no answer was wrong, no host got an error that the manual does not promise,
and nothing crashed. One [regression](#defects) was found and fixed.

The programs of the [two](4900-promise-check-of-0.2.0.md) [earlier](5700-promise-check-of-replication-devices-and-local-logs.md) checks were lost, so these are in the tree:
[tests/record_check](../tests/record_check/README.md). Their checker calls the linearizability library instead of its own copy of the algorithm, and a unit test plants each kind of defect.
They lack the earlier checks' faults of local logs and devices, and their second cluster.

## Records of requests under faults

All runs had TLS, `journal.sync`, `threads.mode = "always"`, tmpfs, and clients of all four protocols.

| Commit | Runs | Successful requests | Faults | Cases |
|---|---|---|---|---|
| 2973aad4 to 0a5558e3 | 13 | 10,161,261 | 291 | High rates, 5 shelves, full pools, takeover races, corruption, sparse volumes, a partner of 6cec25df |
| Compression and live moves before their merge | 6 | 1,694,574 | 336 | Moves under NVMe and iSCSI hosts, full pools. Three runs had compression. |
| 079a3ce5 | 1 | 2,354,014 | 14 | 170 live moves. 12 faults killed or paused the manager or controllers as soon as a moving volume's NVMe host lost a request. |
| 8afd0137 | 3 | 1,744,717 | 56 | The disk log, corruption on 6 shelves, full journals |
| e4a3a6b1 | 1 | 123,808 | 27 | A partner of 6cec25df |
| **18c155e9** | 5 | 14,439,677 | 236 | High rates, overlapping faults with live moves, a full compressed pool. Three had `--host-faults`. |
| Total | 29 | 30,518,051 | 960 | |

From 079a3ce5 on, thin volumes were compressed where the pool allowed it, and their data changed between compressible and incompressible every 10 s.

The fastest runs sent 4 KiB writes in a closed loop, with one fault at a time. The machine's 32 cores were shared, so these rates are no benchmarks.

| Commit | Conditions | Writes per controller in the median second | Longest pause |
|---|---|---|---|
| 451849bc | A load average of 150 | 21,142 and 21,584 | 1.6 s |
| 18c155e9 | On 8 cores | 24,375 and 25,089 | 3.1 s |
| 18c155e9 | All cores, a load average of 11 at the start, `--host-faults` | **62,408 and 73,988** | 3.0 s |

One run with one fault at a time **exceeded 15 s**, at 8afd0137: an open-loop NBD client with large writes was 15.9 s behind its schedule, on 8 busy cores. It got replies in every second, and its longest attempt took 1.5 s.
The other such runs stayed under 8 s. With overlapping faults, for which no bound is promised, the longest pause was 31 s, and 65 s behind volume limits.

## Directed scripts

They compared the contents with a model, and are not in the tree.

| Subject | Build | Cases |
|---|---|---|
| Full compressed pools | Before the merge | Data that becomes incompressible, with a shelf down and takeovers, beside reserved and uncompressed volumes, with and without encryption. 600,000 overwrites at an unchanged ratio. |
| Damage to compressed data | Before the merge | Stale, misdirected, zeroed and altered cells on 3 and 6 shelves, also beyond parity |
| `attach --since` with page stamps | Before the merge | 164 bitmaps, 29 refreshes and 11 replicas, among restores, trims, moves and crashes |
| Moves by stored size | 8afd0137 | The data worsens, a neighbour takes the space, and the destination's owner crashes |
| An older pair | 079a3ce5, e4a3a6b1 | Creation, moves and clones into it. A controller of 6cec25df refuses a pool with compressed data. |
| `balance --measure` | 079a3ce5 | It purged no deleted volume, and no host write was refused. |

## Defects

| Defect | State |
|---|---|
| **Regression.** `volume create` failed on every controller of 6cec25df, and so did moves of compressed volumes to one. The harness's `--compression off` hid it. | Fixed in eb49d0c6, and checked again |
| `headroom_low` was raised in a full pool whose data had not changed its ratio | The headroom and the threshold were changed in b872efce. Not run again. |
| A compressed volume could not move to a pool that held only its stored size | Fixed in b872efce, and checked again |
| Zeroing part of a compressed block fails once the headroom has ended | [Documented](../docs/space.md#compression) |
| The volume of a capacity measurement still existed 30 s after its manager's crash and restart | Not followed further. The manager has a record for its removal. |

## Failures of the check itself

Each was corrected. The table omits the run with the first of them, and three runs that ended in their set-up, one of them at the regression.

- The NVMe and iSCSI initiators exceeded their queues' sizes.
- A killed client's unanswered trim hid a later trim, so three snapshots seemed out of order. The same record passes now.
- SIGTERM preceded a client's handler, and `disk replace` was repeated for a disk that was already in service. These two runs ended early.
- At 18c155e9, an NVMe client never got a path. A partition had kept it from connecting while its volume moved, and such a move changes the NSID, which the client had already read.
  The check now moves a volume only once that client has a reply, and the same seed passed.

## Flaky tests

The real-time tests that are new since 6cec25df ran about 300 times at a load average above 100, while ptrace stopped random threads of their nodes for up to 60 or 150 ms.
A third also had commands delayed by up to 1.5 s, and the console's tests had responses delayed by up to 700 ms. None failed.

## Not checked

- Separate machines, and the loss of unsynced writes of shelves and local logs.
- Linux's own initiators, NVMe with TLS, and persistent reservations during a move.
- Faults aimed at a move's other phases, or at an iSCSI cutover. Those were only random.
- Replication under recorded load, devices, tokens, `rolling-restart --all`, and the moves of `balance`.
- Pools over 256 MiB, `journal.sync = false`, the `extended` tests, and new simulator seeds.
