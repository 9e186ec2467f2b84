# A stalled shelf was down for a moment

Found by `test_running_shelf_with_a_stalled_disk_is_slow_and_not_down`, which failed now and then: `status` showed `slow`, `down` and
`slow` again for a running shelf.

**Cause.** A shelf with a stalled disk closed its connections with `kUnavailable`, the code that an exit gives too. A controller took the
first such close for an exit, until it had reconnected 100 ms later. That happened in every stall, once for each pool. The test saw it only
if the second pool's close came while it sampled the state.

**Fix.** The shelf closes with `kTimeout`, which controllers already take for a shelf that may be running. The code also reaches the pool's
loop if a store worker's connection is closed first; a first attempt, which looked for an error frame on the pool's own connections, missed
that. A shelf of an earlier release is still recognized by its second close.

**Test.** The same test now refuses `down` from the start of the stall. It failed in 9 of 10 runs without the fix, and in none of 24 with it.
