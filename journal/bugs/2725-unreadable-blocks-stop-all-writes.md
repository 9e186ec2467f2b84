# Unreadable blocks in many segments stop all writes

A model that had not written the code found it. Repeated damage beyond parity in one volume stopped the writes of an undamaged, reserved one.

**Cause.** An unreadable block keeps its whole segment allocated, so that it is readable again if its disks return.

**Fix.** None, and no code was tried. Recovering a block needs its whole row in place, so even a store that reused all other rows would keep 4 cells
per lost block at 4+2. The script's 3,840 lost blocks can hold 60 MiB that way, in a pool of 24 MiB. The alternatives are to discard without an operator,
or to fail the overwrites of every volume that has blocks in those segments. The pool waits instead, until the disks return or `loss discard` runs.

**Test.** `tests/reproducers/manager/unreadable_blocks_stop_writes_of_other_volumes.py`, which is expected to fail.
