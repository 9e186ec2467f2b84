# A reloaded credential escaped its process's fences

Found by a model that had not written the code. A process was cut off and fenced, and its credential was revoked or its host recreated. After a later rotation with an overlap it reloaded the host file, opened a new session and wrote.

Cause: the pool keeps a process's fences under its credential or host, and the client took any credential of the same name. Fix: a session survives an overlap, and no other change of the credential.
A client whose session has ended and whose credential has changed therefore fails with `kFenced`. This needs nothing from the pool.

Tests: `rotation_lifts_instance_fence.py`, also with `--unnamed`, and `fenced_process_writes_as_recreated_host.py` in `tests/reproducers/clients`.

Cost: a process that is cut off for longer than `session.expiry`, and through a whole overlap, must restart.
