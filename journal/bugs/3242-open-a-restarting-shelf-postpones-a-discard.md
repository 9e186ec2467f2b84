# Open: a restarting shelf postpones a discard

A model that had not written the code found it. Rows that were lost on all shelves blocked checkpoints, and one shelf restarted about once a second.
`loss discard` was accepted, but writes waited for over 30 s, until the restarts ended. Before the fix of
[3040](3040-a-discard-during-a-shelf-outage-destroyed-blocks.md), a checkpoint succeeded after 2 s.

**Cause.** `LogStore::write_checkpoint` discards only after an attempt without any change of a shelf's session, also if no read has needed an absent disk.

**Not fixed, and not tried.** A change could count only if a read has been cancelled since the selected segments were blocked.

**Test.** `tests/reproducers/manager/restarting_shelf_postpones_loss_discard.py`, which fails in some runs.
