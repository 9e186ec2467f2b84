# Random commands for two sites

Many bugs of the catalog needed no fault, only two features together. `CommandMixTest` sends 300 random steps to two simulated sites of two pools each, and checks identities, access, promises, refusals and recovery points after each.
The head of `tests/simulation/replication/command_mix_test.cc` lists the invariants. The simulator has no manager, so the test does not cover the manager's rules.

CI runs seeds 0 and 14. With 400 steps, a seed took 3 s, and 26 to 43 s under ASan on a loaded machine.

## What it found

| Violation | State |
|---|---|
| A promotion promised more than the capacity, in 4 of 46 seeds of bf285f6a | Already known, and fixed by 8dcaedcb. |
| An undeleted former replica had its source's SCSI identifier, in seed 14 | Repeated with the real programs. It was found independently too, and [is fixed](bugs/8506-two-regressions-of-undeletions.md). |
| Both pools of a site have a replica with one UUID, in seeds 232 and 343 of 10b8bc87 | **Open**. The real programs did not repeat it in 127 moves of a replica over a link of 300 ms, or in 24 after the replication was created again. Those are 2 of about 320 seeds. |

In seed 232, the sites are cut off from each other just after the source has lost its points. The replica then moves to the other pool, and a second one appears in its former pool when the link returns.
The likely cause is an update without a base that reaches the former pool after the move, and that the pool accepts as a first copy. The source of seed 343 had lost its points too.

## Limits

- It follows only the first sector of each volume, so the consistency of a group is left to the other tests of replication.
- A move's copy does not overlap other commands. Only the time between its beginning and its copy does.
- A refused command's effect on the snapshots of schedules and replications is not compared, because those change in the background.
