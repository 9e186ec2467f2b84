# Moving deleted volumes, refreshing clones, and a remote's quota

The options were compared by reading the code. Only the chosen ones were built.

## A drain moves deleted volumes

A drain left them on the pair that was about to be switched off, and took their snapshots elsewhere.

| Option | Result |
|---|---|
| Undelete under a temporary name, move, delete again | An interruption leaves a live, mapped volume, and the expiry starts again. |
| Move it as a snapshot of its old name | That name can belong to a volume of another pool by now. |
| A new kind of item in the move protocol | Every table of a move is keyed by name. |
| It has the name `deleted.UUID` from `begin_export` until the activation or cancellation | Chosen. The mover is unchanged, and no query lists the name, so the catalog never has it. |

Its remaining time is frozen when the move begins. Converting it in each round would change its entry, which ends the round.

## A clone in another pool, and its refresh

| Option | Result |
|---|---|
| A copy job of its own | Needs its own resumption, space reservation and cancellation. |
| Clone in place, and move the clone | Chosen. The clone is usable at once, and all of that exists. |

A refresh is a restore whose source is another volume's snapshot, so it inherits the fences, the new content ID and the space check.
Across pools, its source is a temporary clone that was moved there. **That copies the whole snapshot.** An incremental refresh would have to keep the previous snapshot's copy in the clone's pool.

## The quota

| Option | Result |
|---|---|
| Used bytes | The store counts a volume's blocks and a snapshot's exclusive ones, but not those that only snapshots share, so pairs of equal snapshots would escape. It would also refuse in the middle of an update. |
| The sizes of the volumes and abandoned points that a remote has sent | Chosen. Both controllers decide it alike from the catalog, before any data is sent. A thin volume counts in full. |

It holds for each pool, because pools share no state and updates need no manager.

## Two replications, one name

A sender asked every pool for the name before its commit, but no pool reported the names of unfinished copies. Now they do. Each sender begins before it asks, so at least one of two finds the other.
If both do, both wait until an operator deletes one. A tie-break would need the loser's progress to be final, for a case that needs an operator anyway.
