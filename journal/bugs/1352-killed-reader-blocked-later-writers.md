# A killed reader blocked the later writers of a shared volume

Found by a model that had not written the code. A client closed with unanswered reads. Later connections of that process, or of every process outside the gateway's PID namespace, got `EPERM` for writes.

Cause: any unanswered request left a writer's record, which the other host's attachment then outdated for good.

Fix: on a shared volume, a connection that closes without an unconfirmed write leaves a reader's record. Other writers of the shared volume do not count against that, but a changed claim, a new mapping and a restore do.

Test: `tests/reproducers/clients/killed_reader_blocks_writers_of_shared_volume.py`, also with `--same-process`.

Limit: replies are confirmed once per second, so a client that wrote just before it was killed still leaves a writer's record.
