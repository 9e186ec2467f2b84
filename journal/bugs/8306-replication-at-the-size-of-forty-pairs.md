# Replication at the size of forty pairs

**Found** by a model that had not written the code. `remote add` refused a cluster of 13 pairs. Of 24 pools that copied into one, a third never finished. `reverse` was accepted while a copy had long been stalled.

**Cause.** The API counted a body's containers instead of their depth. All pools of a remote shared one host's 256 connections, never closed a stream, and queued writes on refused ones. A stalled copy left the remote's state as it was.

**Fix.** The API limits the depth. A remote gets half of a pool's connections. A copy uses a further stream only once that has a session, and closes it after 10 to 20 idle seconds. A stall makes the remote's state unknown.

**Cost.** A copy reaches its 16 streams in two steps. The effect on a first copy's rate was not measured.

**Tests.** `test_remote_of_forty_pairs_is_added`, `ConnectionLimiterTest.RemoteGetsHalfOfAllSlots`, `RecoveryPointTest.StalledCopyIsNoContact`. Only the extended `replications_of_many_pools_stall_forever.py` covers the choice of streams.
