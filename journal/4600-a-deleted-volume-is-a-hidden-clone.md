# A deleted volume is a hidden clone

## Problem

One token deleted a running database in 0.27 s, and 803 volumes in 19 s more. Nothing could bring them back.
A deleted volume must keep its data, identity and mappings for a day, free its name at once, and never make the pool refuse a write.

## Where the volume goes

None of these differs in speed: each is one journal record. They were compared by reading the code, and only the last was built.

| Option | Result |
|---|---|
| The manager renames it, and keeps the expiry in etcd | A restore of etcd or a stopped manager loses or keeps it, and the pool cannot purge when it is full. |
| The pool hides it under its own ID | Every request path needs a new check, since the administrator can reach hidden volumes by ID. After an undeletion, a write that was sent before a forced deletion would land, unless its writer is fenced. That fence would make the recovery two commands longer. |
| The pool clones it to a hidden volume with a new ID | Chosen. The old ID fails for good, exactly as before, so no request path changed. The store gets a clone and a deletion, which it has for abandoned moves already. |

An undeletion is then the end of a move within one pool, and reuses its import of mappings, LUNs and claims. That also gave the
check that a new host of the same name inherits nothing. NVMe and iSCSI hosts find a volume by its UUID, so they keep their claim.

Snapshots stay visible under their names, because `volume clone V --from V@S` after a deletion is documented.

## What to purge

| Option | Result |
|---|---|
| The oldest, one at a time | Each costs a checkpoint. 803 small volumes would stall a write for hundreds of them, and empty volumes would be lost for no gain. |
| Ahead of need, at a threshold | Gives up volumes that may never have been in the way. |
| When a request would be refused: the oldest with private blocks, up to 1/64 of the capacity | Chosen. Volumes that only share blocks go last, because an overwrite of the other copy needs their blocks. |

## Wrong guess: a full file system

I took a full shelf file system for a case for `--purge`. But any deletion in the journal makes the shelves give up their spare file, and
there is only one. A retained deletion would have spent it and freed nothing. So while checkpoints fail with `ENOSPC`, a deletion purges, and the
owner purges the earlier ones. The store reports that obstacle only as text, which `VolumePurger` compares. It should become an error code.

## Restoring by UUID

A snapshot of a deleted volume restored a new volume of that name. The lineage does not tell them apart, because the clones of one template share it.
Stamping a volume's snapshots at its deletion would visit up to 16,384 entries in one record. Instead each new snapshot stores its volume's origin,
and older ones fall back to the lineage. The owner checks before it journals, so that a replay of earlier restores is unchanged.

Still possible: a volume was deleted and recreated from the same template before the upgrade, and a snapshot from before then restores it.
