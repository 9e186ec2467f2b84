# Volume identity

## Problem

A mounted `/dev/nbd0` was resumed on any volume of the same name, so an old file system overwrote a
recreated volume. A restore or an accepted data loss replaces the contents under one name and ID. A data
loss could also issue an ID twice, while a move's tombstone in another pool still pointed to it.

## Where UUIDs come from

The partner and a replay must derive the same UUID as the owner.

| Option | Result |
|---|---|
| The sender of the command supplies it | Managers and `bench` of release 0.1.0 would not. |
| The owner adds a random seed to each command | Works, but gives no record at which a data loss takes effect. |
| One record with a seed, `begin_lifetime` | Chosen. It also marks where the replay leaves the rules of 0.1.0. |

Volume IDs have 32 bits and are NVMe namespace IDs, so they cannot start with the epoch as client IDs
do. Each data loss skips 2^22 of them. The skip is multiplied by the difference of the data generations,
because a second loss can take the first one's record with it. A pool survives about 1,000 losses.

The content ID is random and not a counter: a restore that a data loss undoes, followed by another
restore, would repeat a counter's value.

## Clients that NBD cannot identify

A device stores the identity in its backend string. QEMU has no such field: it reconnects to a socket
and resends its writes.

| Option | Result |
|---|---|
| The restarted gateway refuses to start if the volume has changed | Needs an operator in the common case that no client is left, and the override admits the old VM too. |
| The UUID in the export name | QEMU would need a new command line for each volume, and restores would go unnoticed. |
| Remember the connected processes in a file beside the socket | Chosen. `SO_PEERCRED` and the start time name a process, and only that one is refused. |

The outdated process's handshake succeeds and its requests fail, because QEMU treats a failed handshake
as one more reason to wait. A program that opens a new connection on purpose looks the same as QEMU,
and has to restart too.
