# Changed blocks for backups, and what protection still lacks

## Problem

A backup of 39 MiB of changes copied all 256 MiB.

## Design

`attach --since` asks the pool for the comparison that moves use, and serves it as `qemu:dirty-bitmap:NAME`.

| Option | Result |
|---|---|
| Compute the bitmap when the gateway starts | Its memory and start time grow with the volume. |
| Compare for each NBD request, by volume ID | QEMU asks for one extent at a time, so each would repeat a scan. IDs also change in a move. |
| Compare by name and UUID, and keep each connection's last answer | Chosen. A base that was deleted and recreated fails instead of showing no change. |

One run on a busy machine, with 4,992 random 8 KiB writes to a full volume of 256 MiB, through `examples/back_up_snapshot.sh`:

| Backup | Image | Time |
|---|---|---|
| Full | 256.3 MiB | 1.1 s |
| Incremental | 39.3 MiB | 3.1 s |

The bytes follow the change. The time of this script does not beat a full copy at that density, probably because `qemu-io` copies one range at a time. That was not profiled.
By reading, the pool's comparison scans the ownership entries of the volume's family, so its time also grows with the allocated size. That was not measured at scale.

## Next steps

1. A copier that keeps many ranges in flight, for the 3 GB/s of a backup. Measure the comparison on terabytes, and index the entries by layer if it matters.
2. Replication. `SnapshotComparison` already matches bases by UUID, and a schedule gives consistent points. Retention must also spare a transfer's base, in `ScheduleRunner::is_retained`.
3. Personal tokens. Until then, an administrator's token can run `pool create --recreate`, `pair remove` of a lost pair and `move cancel --accept-data-loss` while locks exist.
4. Move deleted volumes in a drain. Now they stay behind, and one whose snapshots have moved can be undeleted only under another name.
5. Run 20,000 volumes with hourly schedules on real processes. Only one pool's share has run, in the simulator.
6. Test the undeletion of a volume under NVMe and iSCSI hosts, and after an accepted data loss. Both reuse the import of a move, but have no test of their own.
7. Give the store's full file system an error code, for `VolumePurger::is_file_system_full`.
