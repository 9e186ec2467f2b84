# Open: a move back after a rotation fails a gateway

A model that had not written the code found it. A volume moved, and its host's credential was rotated with an overlap. Later the gateway was paused
for longer than `session.expiry`, and then wrote again. When the volume moved back, all its requests failed. The script passes with b565d36.

**Cause.** A dispatcher updates `session_credential_id_` only at a reply, and the pool that the volume has left gets only keepalives. When its session
has expired, `check_credential()` takes the old ID for a revocation, and its `kFenced` fails every pool of the group.

**Not fixed, and not tried.** A client could send a session request to each of its pools after it has changed its credential.

**Test.** `tests/reproducers/clients/move_back_after_rotation_fails_gateway.py`, which is expected to fail.
