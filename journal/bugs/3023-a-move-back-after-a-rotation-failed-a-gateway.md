# A move back after a rotation failed a gateway

A model that had not written the code found it. A volume moved, and its host's credential was rotated with an overlap. Later the gateway was paused
for longer than `session.expiry`, and then wrote again. When the volume moved back, all its requests failed. b565d36 does not have it.

**Cause.** A client takes a change of its credential for a revocation unless its session has survived it. It decided that for each pool, and the pool
that the volume had left got no request that could show it.

**Fix.** The clients of a process share a `CredentialHistory`. A session that survives a change in any pool proves that both credentials belong to one
host record, which holds for every pool. A request to each pool after the change would not do, because the session may have expired before it.

**Tests.** `tests/reproducers/clients/move_back_after_rotation_fails_gateway.py`, and `CredentialHistoryTest` in `client_test`.

**Cost.** None.
