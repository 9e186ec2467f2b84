# Open: a rotation after a deletion fails a library process

A model that had not written the code found it. A library process's only volume was deleted, and its credential was rotated with an overlap. It then
wrote a volume in another pool, and was paused for longer than `session.expiry`. Its next `open_volume` in the first pool failed with `kFenced`, and
so did its requests in the other pool. b565d36 does not have it.

**Cause.** `CredentialHistory` learns of an overlap only from a session request. The first pool gets none after the deletion, and the other pool's
session began under the new credential.

**Not fixed, and not tried.** A client could also send a session request when it connects with a new credential.

**Test.** `tests/reproducers/clients/rotation_after_deletion_fails_library.py`, which is expected to fail.
