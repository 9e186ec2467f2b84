# Volume changes without an offline pair

## Problem

Since entry 0550, a restart of a manager or an election in etcd blocked every creation and deletion until each
pool had answered. With 40 pairs, one of them is offline for a long repair often enough to meet such a restart.
The manager only needs to know that etcd has every name of the offline pair.

## Options

Only the last two were built. The times are for 9,000 creations on 40 pairs with `bench/scale.py`, in tmpfs on
32 cores that other work kept at a load of 30 to 40. Without a counter they took 21.3 and 20.9 s.

| Option | Why not |
|---|---|
| A counter in half of the pools | 40 more commands for each creation. |
| Record in half of the pools that a pair is offline and closed to creations | Fails if the pair and the manager stop together, as in a power cut. |
| Record there that the catalog is idle, and withdraw that before a change | Fails after any restart within seconds of a change. |
| A second copy of each name in another pair | Needs tombstones, and a proof that the copy is complete. |
| etcd's revision in another pair | Revisions start again after a restore. |
| A counter for each pair, in etcd and in a pool of another pair | 28.6 and 38.1 s: each creation makes six requests to etcd instead of three. It also allowed changes after a real restore, if the offline pair had none. |
| One counter, in etcd and in pools of any two pairs | Chosen. Concurrent changes share an increment, but each waits for it: 44.2, 31.8, 35.8 and 51.6 s, against 24.6 and 27.8 s without, at a load of 36 to 64. That is no measured gain over the row above. An increment is five round trips in a row; a cached counter and concurrent commands would leave three. |

The writer may choose any two pairs, so the reader needs all but one. With only two pairs, the survivor would
have to refuse changes, so such a cluster has no counter.

The counter advances in its own transaction after the intent. Inside the intent's transaction, concurrent
creations would conflict and start again. Outside it, a conflict only means that another manager has advanced
the counter after this intent, which proves the same.

## Cases that the counter alone missed

- A volume moves to the offline pair after the backup, and the source's answer would delete its entry. The end
  of a move therefore advances the counter.
- The backup has a deletion's intent for the offline pair, and the name has since been reused elsewhere.
  Resolving the intent later would delete the entry, so such a catalog waits for every pool.
- Trying the other pools in turn took 1 s for each offline one. After one failure, all are probed at once.

## Request IDs and abandoned copies

The ID of a deletion went to the pool in a second command, which a crash of the manager could omit. It is now a
field of the deleting command.

An `abandoned/` key named only the lost pool. After a restore with the other pool offline, the lost pool's copy
was the only one in sight and got the entry. The key now names both pools, and is deleted with the second copy.
