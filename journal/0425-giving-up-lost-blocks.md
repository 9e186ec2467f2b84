# Giving up lost blocks

## Problem

Keeping every unreadable block has three costs that could stop a pool's checkpoints for good: allocated segments,
the table of partial blocks, and the list of detached pages. Deleting or overwriting the lost data does not help
then, because those requests wait in the journal behind the failing checkpoint.

## Decisions

| Cost | Way out |
|---|---|
| Detached pages | The tree detaches its root. That adds one entry, loses nothing and needs no command. |
| Segments | `loss discard` lets garbage collection mark the unreadable blocks as destroyed. One scan of the location tree stands in for lost stripe headers, so readable blocks are still moved. |
| Partial blocks | Each retry builds the batch again, so returning disks end the wait. `loss discard` destroys the blocks whole. |

A timeout in place of the command would discard data on an error that may pass. Filling lost sectors with zeros
would keep the written ones, but would return wrong data without an error. The command is refused while
checkpoints succeed, because overwriting and deleting then work and are more precise.

## What testing found

Damaging every row of a full 8 MiB pool once did not stop its checkpoints. The tests need several rounds, each of
which leaves a few lost blocks in every new segment.

One of four seeds and one of three cluster runs stayed blocked after the command. Reclaim transactions had used the
last free segments for the readable blocks of victims that never became free, so no later collection could start,
not even with the disks restored. A reclaim transaction that meets damage now keeps the reserve or is rolled back.

## Not done

Segments that hold detached map pages stay allocated until those pages return.
