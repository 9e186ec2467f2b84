# A move exceeded a host's connection limit

A model that had not written the code found it. After a move had brought 280 attached volumes of one host into one pool, some of its writes
never completed.

**Cause.** The limit of 256 connections and sessions for one host ignored how many volumes it has there.

**Fix.** The limit is at least twice the host's mappings in the pool.

**Test.** `tests/reproducers/manager/move_exceeds_host_connection_limit.py` and `ConnectionLimiterTest`.

**Cost.** A host with many mappings gets more than `connections.max_count_per_host`. `connections.max_count` still bounds all hosts
together.
