# `rolling-restart` accepted an unusable topology

A model that had not written the code found it. After a change of `home_owner` or `uuid`, or with an address that the machine lacks,
the first controller restarted and could no longer take a pool.

**Cause.** Neither the command nor the controller's startup check looked at those values.

**Fix.** The command applies the controllers' own comparison of the cluster file with the mailbox record. The startup check binds
each of the controller's addresses. It cannot tell whether a new port is used by another process.

**Test.** `tests/reproducers/cli/rolling_restart_accepts_unusable_topology.py`.

**Cost.** None.
