# A move made a running holder look unreachable

A model that had not written the code found it. Just after a move, a clone took the volume from its running holder, and one node of a shared volume fenced another with the same machine ID.

**Cause.** An imported writer has no session until it follows, so its silence was counted from the start of the destination's epoch.

**Fix.** The silence of gateways and library clients counts from the activation of the import.

**Test.** `clone_takes_moved_volume_from_running_holder.py` and `shared_volume_move_fences_cloned_node.py` in `clients`.

**Cost.** A rebooted machine waits up to 10 s after a move.
