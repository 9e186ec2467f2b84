# The promise check of 0.2.0

A model that had not written the product's code checked the new paths on the real programs. No acknowledged write was lost, no answer was wrong,
no well-behaved host got an error, and nothing crashed. Directed tests found [three defects](#defects).

## Records of requests under faults

Each node ran in its own network namespace, with TLS, tmpfs and `threads.mode = "always"`. All but one run had `journal.sync`. Clients used NBD, NVMe/TCP, iSCSI and
the library. The checker verifies each sector's linearizability, atomic writes, attempts that apply after their retry, and snapshots, and reports every error.
Most runs also killed and paused gateways and clients and dropped their connections, and ended with `pairstore check`. Each had a new seed and 50 to 100 s of faults.

| Commit | Runs | Requests | Faults of nodes and networks | Cases |
|---|---|---|---|---|
| 72bbc728 | 3 | 834,217 | 164 | Overlapping faults, 8 shelves, sequential reads beside overwrites, full pools |
| 868b9754 | 10 | 5,477,013 | 309 | Local logs, takeover races, two gateways of a shared volume, adding and retiring shelves, restore and undelete with NVMe and iSCSI hosts, sparse volumes, closed loops |
| 77254978 | 7 | 2,766,719 | 217 | Several gateway threads for one volume, rebuilds, an upgrade from 6cec25df node by node, an absent shelf, corrupted disks and journals, no `journal.sync` |
| f54c6cdb | 2 | 769,239 | 128 | Overlapping faults on two pairs, takeover races on 8 shelves |
| c5c489ac | 4 | 9,006,064 | 102 | Closed loops, full pools, adding shelves |
| 9872c4f3 | 1 | 221,737 | 34 | Emptied shelves, replaced disks, power losses |
| Total | 27 | 19,074,989 | 954 | |

The fastest runs sent 4 KiB writes in a closed loop, with one fault at a time. The machine had 32 cores and a load average of about 50 to 60, so these are no benchmarks.

| `journal.log` | Writes per controller in the median second | In the best second |
|---|---|---|
| `shelves` | 29,441 and 24,877 | 51,885 and 44,559 |
| `controllers` | 30,998 and 33,047 | 48,409 and 49,451 |

With one fault of a node at a time, the longest pause was 13.3 s, in a run that also paused host processes for 13 s. With overlapping faults, for which no bound is promised, it was 66 s.

## Command sequences against a model

| Subject | Extent | Invariant |
|---|---|---|
| The writer rules | 15 seeds and 4,711 starts of gateways. Four seeds began with a controller of 6cec25df. | A client that reconnects never writes after another writer, a restore or a recreation. An undisturbed writer gets no error, and can restart. |
| Undelete and locks | 5 seeds and 784 comparisons of contents, with moves, drains, schedules, crashes and an emptied etcd | A locked snapshot stays readable and cannot be deleted. A deleted volume returns with its contents. |
| `attach --since` | 2 seeds and 261 bitmaps, with restores, moves, clones, resizes and crashes | Every changed sector is dirty. |

Directed tests changed the exports of one socket, shared and unshared volumes under gateways, and ran the destructive commands against a locked snapshot.

## Defects

| Defect | State |
|---|---|
| A reservation that was refused anyway purged deleted volumes, because blocks that they shared with a snapshot counted as purgeable | Fixed in 54bcf470 (`refused_reservation_purges_deleted_volume.py`) |
| Of three gateways that start at once without `--force`, two or three served their sockets in 17 of 27 rounds. Exactly one could write in each. | [Known issue](../docs/known-issues.md) |
| Below feature level 5, an `attach --force` that its socket's record refuses can have fenced the running writer, because `socket_change_count` is compared only after the claim | Known issue |

In a pair that still has a controller of 6cec25df, a library process can write beside a gateway of its machine, as in that release. Rule 1 needs feature level 5.

## Failures of the check itself

- In one run every retirement was refused, because a pool that is created on 8 shelves has no room on 7. Later runs created it on 3 or 4, and 5 retirements were accepted. No run asserts that a drain ends.
- One run's report failed on a missing record file after its record had passed, so its logs were not searched for crashes.
- Two command sequences reported false defects: an orphaned process group sent SIGHUP to a paused gateway, and the model read the wrong JSON field.
- The checker's self-test of a real rollback failed, because its scan waited for a second, offline pool. With both pools recovered, it detects the lost write.

## Not checked

- A power loss reverts only the mapped journals. Shelves and local logs keep their unsynced writes.
- Linux's own initiators, `--device`, NVMe with TLS, and gateways of 6cec25df.
- Pools over 384 MiB, more than 8 shelves, and separate machines.
- Clock steps, the expiry of locks and deleted volumes, and undelete after an accepted data loss.
- The `extended` tests and new simulator seeds.

## The programs

Commit dca4e7de has them in `tests/record_check`, with the revised list of promises. They are not in the tree, because they have not been through the linters.
