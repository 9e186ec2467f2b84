# A move hides another gateway's write from a resend

A model that had not written the code found it. A gateway crashed before its client had read a write's reply, and a second gateway of the
machine overwrote the block. The volume moved before the client reconnected, and the resend undid that write. 87750c83 caused it, and
b565d36 has it too.

**Cause.** A volume without an entry in `LastWriteTable` reports the offset of the checkpoint that the controller has loaded. That ID is
equal in two pools that have not been reloaded since their creation, and a move carries no entry. So the
[client's record](2620-idle-local-writer-failed-client-after-crash.md) matched the destination's ID.

**Fix.** The pool mixes its name and the volume's ID into the IDs that it reports.

**Cost.** A move between a crash and the reconnection counts as a write of any other attached writer of the machine.

**Test.** `tests/reproducers/clients/move_hides_other_write_from_resend.py`.
