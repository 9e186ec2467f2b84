# The removal of a reconnecting path stalled an NVMe host

**Found** by a model that had not written the code.

**Effect.** After a move, `pairstore connect` deleted a path whose reconnect hung. All I/O of the volume stalled for up to a minute.

**Cause.** Linux selects a path in the state `deleting` by its last ANA state, and the deletion waits for the reconnect.

**Fix.** The service skips a path that is not live and was last accessible, until a later scan.

**Cost.** If that controller never returns, the kernel goes on reconnecting until you run `nvme disconnect`.

**Test.** `moves/path_removal_after_move_stalls_nvme_host.py`, which needs a Linux guest and is not in CI.
