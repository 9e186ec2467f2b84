# A killed writer blocks the later writers of a gateway in a container

A model that had not written the code found it.
On a shared volume, new processes get EPERM. 6aebf492 caused it.

**Cause.** The record of an unread reply has process ID 0, which matches every process outside the PID namespace.

**Fix.** Such a record applies only to its own process, which the inode of its pidfd identifies in any namespace (Linux 6.9).
A close with *unanswered* requests, or the gateway's crash, still refuses all outside processes: a new process cannot be told from
the next child of a forking proxy, which would resend the write.

**Test.** `tests/reproducers/clients/killed_writer_blocks_writers_of_container_gateway.py`.

**Cost.** One file descriptor for each outside client process.

**Open.** `clients/unanswered_write_blocks_writers_of_container_gateway.py` shows what is left, and is expected to fail.
