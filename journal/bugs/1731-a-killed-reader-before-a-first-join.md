# A killed reader blocked writers after a first join

A model that had not written the code found it. After a killed reader, a second host's first attach or a new mapping made a
gateway in a PID namespace refuse its later writers.

**Cause.** `writer_change_count` could not rule out that the host had been unmapped.

**Fix.** The count is not consulted for a connection that its client has closed, with every write confirmed, on the gateway that still runs.
The pool fences that gateway itself if its host is unmapped. A record from an earlier gateway is checked as before.

**Test.** `tests/reproducers/clients/killed_reader_blocks_writers_after_first_join.py`, also with `--mapping`.

**Cost.** None.
