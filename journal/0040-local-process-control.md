# Controlling the processes of a local cluster

## Problem

`pairstore dev` sends SIGKILL and SIGSTOP to processes that an earlier invocation started. A pid file
outlives a killed node, its ID can be reused, a container without an init process leaves zombies for
which `kill(pid, 0)` succeeds, and a watchdog reset replaces a controller without `dev` being involved.

## Options

These were compared on paper. Only the last was built.

| Option | Drawback |
|---|---|
| A supervisor process that is the parent of all nodes | One more process that tests can break, and it is not the parent of a reset controller. |
| Trust the pid file | Signals an unrelated process after ID reuse, and waits forever for a zombie. |
| Record the start time beside the ID | The file is no longer a plain number for `kill $(cat ...)`. |
| Open a pidfd, then check that the process's `--pid-file` argument resolves to the same file | Needs `/proc`. |

## Choice

The last. The pidfd is opened before the check, so the signal cannot reach a later process with the
same ID, and polling it reports the exit whether or not anything reaps the process. Each node writes
its own pid file once it listens, which makes the file the readiness signal too and covers resets.

`dev down` reads only the pid files, so a broken cluster file cannot leave a cluster running.

## Measurements

One run each, on a shared 32-core machine under other load, with 40 pairs (280 processes), 8 MiB
journals and all files on tmpfs:

| Command | Time |
|---|---|
| `dev up`, until all 80 pools can be taken over | 1.15 s |
| `status` | 0.09 s |
| `status` with both controllers and two shelves of one pair frozen (two timeouts) | 2.03 s |
| `dev down` | 0.37 s |
