# Retiring one of the first three shelves

## Problem

The first three shelves could not leave. The documented way out was to change a shelf's address and start it empty. But while the old machine runs and the controllers' cluster files
disagree, {old 0, 1} and {new 0, 2} are disjoint majorities.

## Options

| Option | Result |
|---|---|
| A set of voters in the mailbox record, changed under majorities of the old and the new set | About 130 uses of the quorum's indexes in the mailbox, the disk log and recovery get an indirection, and the journal's header a new format. A reader needs the record to know whom to ask for it. |
| The three indexes stay the voters. A voter's data disks are drained like any others, and its vote moves to another machine. | Chosen. The machine can be one that already runs a data shelf, so the result is the same: any machine can leave. |

The second option is a reconfiguration too, of one member. The two unchanged shelves are a majority of both the old and the new set, and the existing repair of an empty shelf already
waits for exactly those two, and for a checkpoint that makes the old log unnecessary.

What was missing is that the deciding record said nothing about the old machine. `shelf_versions` showed it to be outdated only from the record after the new machine's first acknowledgement, and that record
may reach just one of the other two. Now the repair's record raises the shelf's entry to its own version. That needs no new field, and 6cec25df reads it correctly.

An identity of the voting machine in the record was the first idea. It fails when a vote moves back: an unchosen record on one shelf names the machine again, whose record from its first term then counts. That was not modelled.

## Evidence

`spec/voter_change.pml` finds two histories in 187,000 states without the change, and none with it (the bounds are in spec/README.md). The full model does not include the second machine.

The first version of `VoterChangeTest` passed without the change. The old machine's data disks had outdated IDs, so the partner could not open the store, and a data shelf that both reach reports a conflict.
With a drained shelf, and the data shelf on one side of the partition, 4 of its 8 seeds had two owners without the change.
