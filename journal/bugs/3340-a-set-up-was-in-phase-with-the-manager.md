# A set-up was in phase with the manager

`tests/reproducers/manager/restore_runs_twice_after_timeout.py` failed its set-up twice in a row, and a third failure would have failed the test.

**Cause.** The request must reach the pool soon after the shelves stall. With an inserted delay of 0.3 or 1 s, three of four runs timed out before
the command was sent, and none with 0.05 s. The script reached that step about 2 s after the manager's start, which is the reconciler's period. That
this round of the reconciler blocks the request is inferred, not traced.

**Fix.** The script signals the shelves itself, at a random phase of that period. Its verdict is unchanged. It then passed 30 of 30 runs, and 8 of 8
with the delay of 0.3 s. It shows the bug on b565d36 in 5 of 5.
