# An upgrade during a resync

## Problem

After both controllers had been upgraded, one test run still got Invalid Opcode for a reservation command. The pool had stayed at feature level 2.

Only a resync sets the level, from the partner's last heartbeat. Without an alert, that heartbeat outlives its process. The owner started a resync at
the old level, the upgraded partner came up while the mailbox record was written, and the resync succeeded. Pausing the shelves at that point reproduces it.

## Options

| Option | Outcome |
|---|---|
| Let the test wait for the level | It would never have risen. |
| Require a heartbeat from after the mirror's loss | It delays every resync, and the partner can still restart after that heartbeat. |
| Raise the level of a running mirror | The receiver takes its behaviour from the level at its start. |
| Drop a mirror whose partner supports a higher level than the pool has | Chosen. It costs one more resync, only in this race. |
