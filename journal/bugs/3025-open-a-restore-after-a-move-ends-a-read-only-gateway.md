# Open: a restore after a move ends a read-only gateway

A model that had not written the code found it. A volume moved, and was restored before its idle read-only gateway had followed, which takes up to 5
s. The gateway then refused a new client, as if the volume had been deleted. It serves one if it follows first. b565d36 has it too.

**Cause.** `follow_redirect()` expects the content ID of the cutover in the destination, and so takes the restore for a data loss at each attempt.
`execute_query()` turns that error into an empty result.

**Not fixed, and not tried.** The destination would have to tell a restore from a rollback.

**Test.** `tests/reproducers/clients/restore_after_move_ends_read_only_gateway.py`, which is expected to fail.
