# Local logs

## Problem

At full size the controllers' links were the limit, and they sent 5.1 bytes per host byte: 1 to the mirror, 2.1 to two log disks and 2.0 in checkpoints.
The mirror already has a second copy. It only lacks durability.

## Options

| Option | Result |
|---|---|
| `msync` the mapped journal | Writeback makes the next store to each page fault. Not built. |
| A second file on each controller, with `O_DIRECT` | Chosen. |
| Write it in padded groups with parity, like the disk log | Two batches could overlap, and damage would be repairable. But padding goes to the mirror too, and parity costs the loop 0.7 to 0.9 µs per 8 KiB. Not built. |
| One batch at a time, rewriting the last block | Chosen. It relies on whole sectors surviving a torn write, as `DiskFile` promises. A write can wait for two syncs. |

The protocol is that of `journal.sync = false`, in which the disk log starts when the mirror is lost, plus a way to trust a journal after a reboot.

| How a rebooted journal is trusted | Result |
|---|---|
| The journal ID survives the reboot | In every other state that ID means that the ring has all commits, and the local log is then not waited for. Not built. |
| The log has an ID of its own, which the record names only while commits wait for it | Chosen. A controller whose log is named merges it into the ring, and takes the journal ID from the record. |

| A slow or failed device | Result |
|---|---|
| Start the disk log and stay `in_sync` | A new state for recovery: mirrored, with a partial disk log. Not built. |
| Drop the mirror | Chosen. It costs a resync, and reuses `stale`. The resync ends only when a checkpoint has made the disk log complete again, so every return to the local logs starts from one state. |

## Wrong guesses

- *The longer chain wins.* An owner that was reverted with its memory can log a longer chain than the mirror's, with other records at the same LSNs. An owner must contain its mirror's head.
- *A restored mirror has every commit.* An old copy of its files looks the same. Without the comparison, it took the pool from an owner that had lost two shelves, and a write was lost (`local-log-comparison`).
- *An owner journals each record before it sends it.* It has not synced it, so `are_mirrored_records_committed` must stay false.
- *A power loss always leaves a torn tail at worst.* Damage looks the same. The header states a committed position every 10 ms, beside the batch, so that only damage to later records passes for tearing.

## Measurements

One pair on one busy 32-vCPU VM (load average 60 to 90), tmpfs, TLS, skewed 8 KiB writes at saturation, 1 GiB pools at 70%, one run of 3 s each
(`bench/deployed.py sent sent-survivor bytes`). Byte counts do not depend on the machine's load; rates from such a run mean nothing.

| Per host byte | Neither | [Forwarding](4304-forwarding-the-log.md) | Forwarding and local logs |
|---|---|---|---|
| Sent by the controllers, mirrored | 4.88 | 3.80 | 2.88 |
| Sent by a survivor | 4.04 | 2.90 | 2.74 |
| Sent by the shelves, mirrored | 0.21 | 1.24 | 0.23 |
| Written by the shelves, mirrored | 3.84 | 3.74 | 1.88 |

A survivor uses no local log, so its last two figures differ only by chance, in the share of garbage collection. Nothing is forwarded while the local logs
are in use, so the last column's mirrored rows are their gain alone.

## Checks

The model passes 43 million states with three epochs and two faults, where only a destroyed device may cause a gap. Of 3,000 simulator seeds with local logs, two failed,
both after an operator had accepted the loss of both devices. In one, the checker did not expect the unreadable range of a damaged write, so such seeds no longer damage one log and
destroy the other. In the other, the command timed out behind an automatic attempt that kept finding the same gap; it now ends that attempt.

## The default

[The guarantees](../docs/guarantees.md#with-local-logs) list six double failures that get worse, and one that gets better. The worst is two destroyed devices within a checkpoint
of each other, which loses up to a journal of writes where the disk log loses none. The design that the project models has that limit too, but a pool must not acquire it by an upgrade. So the
setting is off. Whether new clusters should get it depends on runs on separate machines, which have not been made.
