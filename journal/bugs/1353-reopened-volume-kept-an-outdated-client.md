# A reopened volume kept an outdated client

Found by a model that had not written the code. After a move, `open_volume` returned a `Volume` whose reads failed or hung, in a process that was never fenced.

Cause: since journal/bugs/1313 every open reused the volume's first client, with its location and expected content ID.

Fix: only an open for writing reuses a client, and only that of an earlier open for writing. If that client passes the move's fences and then finds the volume restored, it is replaced.

Test: `tests/reproducers/clients/reopen_fails_after_move.py`, also with `--restore` and `--lost-source`. It covers read-only opens.

Limit: a process that wrote the volume in the source still needs the source's answer to write it again, because only the source knows its fence.
