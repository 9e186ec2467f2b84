# The control plane follows changes

## Problem

At 20,000 volumes, 5,000 hosts and 320 pools, [these costs](4802-host-records-by-digest.md#what-still-grows-with-the-cluster) still grew with the cluster. A listing of 5,000 volumes took 20 µs of CPU time per volume in etcd,
19 in the manager and 17 in the command. etcd's share, and a quarter of the manager's, were for keys that had not changed.

## The catalog

| How a manager learns of changed keys | Result |
|---|---|
| A watch | Needs a streaming client, and cannot say how current it is. Not built. |
| A tombstone for each deletion | Managers of 6cec25df write none, and neither does an operator. Not built. |
| Read newer revisions, and count the keys | Chosen. A count that is too low is bisected, in about 30 requests. etcd still scans the prefix, but encodes nothing. |

The periodic comparison asks each pool for one digest of its names, and lists only those that differ. Recovery, `catalog rebuild` and the changes of pairs still read everything, because they must be exact.

## The pools

| Work on a pool's loop | It was | Now |
|---|---|---|
| The view of hosts, at each mapping or host change | A copy of every record, and an index of every NQN | One of 256 buckets |
| A checkpoint after any command | Encoded every host | Pages of 64 hosts, if they have changed |
| Credential overlaps and aliases, at each host or metadata change | Visited every host | Only hosts with aliases |

Tests cover these changes, but **their gain has not been measured**.
