# Replacing a pair on a quiet machine, controller IDs and replicas' names

## The pauses over 1 s were the guests' own

[6500](6500-moves-under-nvme-and-iscsi-hosts.md) measured up to 1.7 s while a pair was replaced. A further run had 1.001 s for NVMe and 1.996 s for iSCSI, which suggested timers of the initiators.
That guess was wrong. With every pause over 250 ms in the guest's kernel log, the two guests showed several of 0.3 to 0.9 s each second, also long after their volumes had moved.
Eight Python threads share one interpreter lock on an emulated CPU.

| Machine | Threads in each guest | NBD | NVMe/TCP | iSCSI |
|---|---|---|---|---|
| Load average of about 100 | 8 | 28 ms | 688 ms | 1,320 ms |
| Load average falling from 100 to 25 | 1 | 24 ms | 33 ms | 125 ms |
| Quiet, at b955e219 | 8 | 10; 12; 10 | 187; 381; 192 | 457; 358; 242 |
| The same | 1 | 10; 11; 13 | 52; 42; 47 | 129; 158; 310 |

Nothing in the product changed for these figures.

`bench/volume_move.py` ran there too, with a limit of 100 s that ended it after the first of three moves under an unlimited load. That move copied 4,723 MiB in 27 s, against 1,418 to 1,474 MiB
on 8 vCPUs when the manager still copied. The likely cause is a host that writes faster on 32 vCPUs: it is limited only once a pass fails to shrink by a quarter. That was not examined.

## NVMe controller IDs

Pools other than a subsystem's creator draw its controller IDs from one range. Linux compares them in `nvme_validate_cntlid`, which only a controller's first connect calls. A duplicate fails that
connect and touches no existing path. The cutover waits for the host's path, and the next attempt gets the next ID. So a collision, with a chance of 1 in 4,080 for each path, delays a move and cannot
hurt a host. Unique IDs would need a stored range for each combination of a subsystem and a pool, so nothing was changed.

## A name that a replica is about to take

A remote creates a replica's volumes in their pool, and the catalog lists them up to 2 s later. The sender checks all pools before it commits, but `volume create` checked only the catalog.

| Option | Result |
|---|---|
| The remote registers its names with a manager | Its credential would need the API, and a first copy would need etcd. |
| Check the other pools after the creation, and undo it | Complete, but a rename and an undeletion would need an undo too. |
| Ask the other pools first, for volumes and unfinished copies of that name | Chosen, if the cluster has ever had a remote. The copy is visible from its start, so only a creation that stalls for the whole copy can miss it. |

A pool that does not answer within 1 s is skipped, because an offline pair must not prevent creations.
