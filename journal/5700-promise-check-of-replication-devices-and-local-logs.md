# The promise check of replication, devices, tokens and local logs

A model that had not written the product's code checked the real programs, with the method of the [last check](4900-promise-check-of-0.2.0.md). The records have no lost write, wrong answer,
host error or crash. Two ways to lose data were [found and fixed](#defects) beside them.

## Records of requests under faults

| Commit | Runs | Requests | Faults | Cases |
|---|---|---|---|---|
| f6cb2ce2 | 7 | 10,896,792 | 258 | Local logs that were removed, truncated, corrupted or restored on one controller; power losses; slow controllers |
| 57ce4bb2 | 3 | 5,797,466 | 105 | The disk log at a high rate, two gateways of a shared volume, undelete under NVMe and iSCSI hosts |
| Builds of each feature before its merge | 15 | 24,565,953 | 790 | Log threads, iSCSI on threads, checkpoints, devices, replication, moves that the controller copies, tokens, renames |
| 08fc6e42 | 2 | 650,188 | 57 | Moves of quorum shelves |
| 1c049e89 | 3 | 629,583 | 112 | Devices with key rotation, retiring quorum shelves, an upgrade from 6cec25df |
| 6970419e | 1 | 266,868 | 16 | Full pools on slow shelves |
| **1b02e5bd** | 3 | 10,243,683 | 101 | The defaults, with host faults, a token, key rotation and renames; replication. One fault at a time. |
| Total | 34 | 53,050,533 | 1,439 | |

Of these, 23 had `--host-faults`, and all but one had `threads.mode = "always"`. They include:

- Five runs of two clusters, with 72 test clones, 36 failovers with their failbacks and 8 planned switches. Each clone and promoted replica is checked as a snapshot with every write before its stated recovery point, and each diverged snapshot as the old source's last state.
- 13 verdicts on a slow controller, most of them followed by a second fault. With about 800 writes/s per controller, three caps of 100 Mbit/s got no verdict in 25 s.
- 13 losses, absences, truncations and rollbacks of devices, 200 key rotations, and 171 commands that were each found in `audit list`.

The machine had 32 cores and a load average of 30 to 130, so these rates are no benchmarks. The journals and disks were on tmpfs.

| Build | Log | Writes per controller in the median second |
|---|---|---|
| f6cb2ce2 | Local | 32,341 and 32,225 |
| 57ce4bb2 | Shelves | 36,683 and 38,528 |
| The log threads before their merge | Local | 69,376 and 74,672 |
| 1b02e5bd | Local | 29,304 and 28,410; 23,837 and 23,810. The best seconds had 37,000 to 62,000. |

One run with one fault at a time **exceeded 15 s**: at f6cb2ce2, an iSCSI write of 2.4 MiB took 16.0 s. Its attempts were lost in successive faults, two of them beside a link of 100 Mbit/s,
while the client's other requests went on. With overlapping faults, for which no bound is promised, one request took 78 s. That was not analysed.

## Command sequences

| Subject | Extent | Invariant |
|---|---|---|
| The writer rules, with gateways, a library program and two initiators at once | 5 seeds, one at 1b02e5bd: 1,173 gateway starts, some paused midway, and 355 changes of the writer | No client's write applies after another writer's that followed its own. With the sockets' records deleted, it reports 18 violations in 20 s. |
| Undelete under NVMe, iSCSI and NBD hosts, at f6cb2ce2 | 3 seeds: 79 undeletes and 66 accepted losses | An old device never reaches another volume or rolled-back contents. The pool returns to a state that it has had. |

Further scripts made an operator's mistakes in 22 cases, with replication, devices, tokens, key files, renames and manifests.

## Defects

| Defect | State |
|---|---|
| **Lost data.** With empty shelf directories, `pool create` overwrote the devices of another pool of the same name, without `--recreate` | Fixed in 2c0ee0f8, and checked again |
| **Lost data.** With local logs, a restored controller beside an emptied one served the pool without its last write. Simulator seed 2000458 showed it first. | [Fixed](5003-an-empty-partner-rules-out-nothing.md) in 5584611f, and checked again |
| Gateways that started at once on one socket fenced the one that served it | Fixed in 3960cdda |
| Replacing a replicated volume stopped its group with circular advice. A site was told to yield to one that had never been promoted. A failed update kept the destination full. | Fixed with simulator tests, and not run again on the real programs |
| `apply --prune volumes hosts` with an empty file deleted all of them | Refused since 683fcca3, and not run again |
| A token with a name of over 57 characters could not attach, and `host create` accepted `token.NAME` | Reported, and not run again |
| `dev up` reports a cluster as online whose `devices` patterns match nothing | Reported, and not analysed |

## Failures of the check itself

- One run's scans used a library that lacked a new setting. It is not counted.
- The first run at 1b02e5bd retried a rename that a token may not do, so it skipped its final scans. The same seed then passed with the secret.
- The moves of quorum shelves also pass at 08fc6e42, which does not revoke the old machine's vote. They therefore do not test that revocation.
- Two scripts first misread a listing, and reported false losses.

## Not checked

- Separate machines, and the loss of unsynced writes of shelves and local logs.
- Real block devices and their flushes. The devices were image files.
- Linux's own initiators, `--device`, pools over 384 MiB, and replication over a long round trip.
- Labels, host groups, the expiry of tokens, and the console.
- At 1b02e5bd: overlapping faults, devices, slow controllers and the upgrade. The `extended` tests and new simulator seeds were not run at all.

## The programs

Commit ea8acd39 has them in `tests/record_check`, with the list of promises. The next steps are to lint them into the tree, to drain a quorum shelf before its move, and to run them on separate machines.
