# A change log in memory replaces the comparison of recovery points

## Problem

Each update compared two snapshots, which scans their whole block map after a checkpoint. The time of an update thus grew with the volume's allocation, however little had changed.

## Options

They were compared by reading the code. Only the chosen one was built, and its gain on a large volume is not measured.

| Option | Result |
|---|---|
| A persistent bitmap for each volume | Survives a restart of both controllers, but adds a format and writes to every checkpoint. |
| A comparison that skips shared subtrees of the block map | Also helps `attach --since`, but still waits for a checkpoint, and changes the store. |
| A log of the changed ranges in memory, which both controllers derive from the journal's records | Chosen. No format changes, and a takeover keeps it. |

The log has at most 8 Mi entries of 8 bytes for each pool. If it does not hold both points, as after a restart, a restore or a long outage, the sender compares the snapshots as before.
So the log is only an optimization, and losing it costs time alone.
