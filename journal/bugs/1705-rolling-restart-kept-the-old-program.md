# `rolling-restart` kept the old program

A model that had not written the code found it. After `install --backup`, it exited with 0, and both controllers ran the renamed
file.

**Cause.** The controller executed `/proc/self/exe`, which follows a rename.

**Fix.** It executes the path by which it was started (`AT_EXECFN`), and the watchdog reads the path when it first sees the
process. Earlier releases cannot be changed, so each controller now reports its feature level, and the command fails if one is
lower than its own after the restart.

**Test.** `tests/reproducers/cli/rolling_restart_runs_the_old_program.py`, and
`test_rolling_restart_reports_controllers_that_keep_the_old_program`.

**Cost.** A new `rolling-restart` of pairs that are meant to stay on an earlier release restarts them all, but exits with 1.
