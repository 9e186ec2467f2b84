# Unread discovery replies stalled a pool

A model that had not written the code requested discovery logs of 256 KiB on thousands of connections, without a credential, and read none.

**Symptom.** A registered host's write stalled for 27 s, which was as long as the client ran.

**Cause.** Admin replies need no reservation but count in the general share, and new connections filled it faster than the eviction of 3 s emptied it.

**Fix.** `AnonymousConnections` bounds their unsent output at 8 MiB together, and closes those with the most at once.

**Tests.** `unread_discovery_replies_stall_pool.py`, whose longest write now takes 0.9 s, and `UnreadRepliesAreBoundedByClosingTheLargest`.
