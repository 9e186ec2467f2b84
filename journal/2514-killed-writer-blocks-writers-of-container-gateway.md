# A killed writer blocks the later writers of a gateway in a container

A model that had not written the code found it.
On a shared volume, new processes get EPERM. 6aebf492 caused it, and stays, because it prevents a lost write.

**Cause.** The record of an unread reply has process ID 0, which matches every process outside the PID namespace.

**Fix.** None yet.

**Test.** `tests/reproducers/clients/killed_writer_blocks_writers_of_container_gateway.py`, which is expected to fail.
