# `rolling-restart` stopped a controller that could not start again

A model that had not written the code found it. Another `journal_size`, a key file of mode 0644 or a truncated program each left
the pair without a mirror. A `capacity` below the used space was accepted too.

**Cause.** The old process only parsed the cluster file and tested the program's execute permission.

**Fix.** It runs the new program with `--check`, which shares the startup's checks of the key, the certificate and the journal's
headers, and it compares the key file with its own key. The command itself refuses another `journal_size` and too low a
`capacity`, which also protects controllers of earlier releases.

**Test.** `tests/reproducers/cli/rolling_restart_accepts_unusable_files.py`, `capacity_below_used_space_fails_writes.py` and
`test_rolling_restart_refuses_a_capacity_below_the_used_space`.

**Cost.** One more start of the program for each controller. An address that cannot be bound is not detected.
