# A discard during a shelf outage destroys blocks without need

A model that had not written the code found it. A nearly full pool had one damaged row, a stopped shelf, and bad sectors on another shelf.
Its checkpoints lacked segments. `loss discard` was accepted, and writes went on waiting. When the shelf returned, the checkpoint destroyed
the row's blocks. Without the command it succeeded too, and those blocks returned with their sectors.

**Cause.** From reading the code: `GarbageCollector::block_segment` adds a segment to `damaged_ids` also if its blocks only need an absent disk,
and `LogStore::find_loss_obstacle` accepts any lack of space beside such a segment. Reads wait for the shelf after a discard, and
`discarded_ids` stays in effect after the shelf's return has removed the obstacle. A discard early in an attempt destroys nothing.

**Status.** Open, and no fix was attempted. The command could be refused while a read of the attempt has needed an absent disk.

**Test.** `tests/reproducers/manager/loss_discard_destroys_blocks_during_shelf_outage.py`, which fails in some runs.
