# The backlog limit

## Problem

A stale mirror must read the records that it lacks. On shelves of 1 MiB/s with stalled checkpoints, 25 s of writes
made the simulated takeover exceed 15 s. The owner has to bound that backlog, without slowing a survivor on fast shelves.

| Option | Result |
|---|---|
| A fixed number of bytes | Too small for fast shelves, or too large for slow ones. |
| The time that the log took to write the backlog | Small writes are bound by latency: 8 KiB in 8 ms suggests 1 MiB/s on a disk that reads 200. One stall also uses up the budget. |
| Delay commits, as a resync does | A checkpoint waits for a commit, so the backlog could never shrink. |
| Lower the ring's usable size to 6 s of a measured rate | Chosen. Pacing and checkpoint priority already follow the ring's fill. |

The achieved write rate is only a lower bound, so no limit applies until a timed read has confirmed it. That read starts when the backlog
exceeds half of the limit, which needs checkpoints that lag by 3 s. The highest sample of 8 s counts: otherwise one read
during a shelf's freeze would stop all writes.

In the simulator, that takeover now stays under 15 s. A survivor with small writes on 200 MiB/s shelves is never paced, and neither is a mirrored pool
on 1 MiB/s shelves.

With real processes, set up as in [0600](0600-a-log-that-is-never-copied.md#measurements) but with a 128 MiB ring, the link was cut, a host wrote
for 25 s on shelves of 3 MiB/s, and the owner was killed. The six runs ran at the same time. The second row includes the gains of 0600.

| Build | Journal at the kill (MiB) | Pause (s) |
|---|---|---|
| f8caeae | 72, 72, 72 | 48.1, 48.2, 48.2 |
| Now | 17, 18, 20 | 8.4, 8.7, 9.4 |

The price is in the journal column: with checkpoints stalled, the host could write only a quarter as much.

## Limits

A new owner assumes that its partner has the records up to the takeover. That is wrong only after a second failure.
The rate is that of one shelf, so a takeover that reads from a slower one takes longer.
