# A move forgot what identifies the holder

Found by a model that had not written the code. After a move, a clone of an NVMe or iSCSI host, or a second machine with the library of 0.1.0, took the claim without fencing the holder, which then overwrote its data.

Cause: the import dropped the holder's controller mask and address, so any address passed for the holder.

Fix: from feature level 4, a move keeps the mask of an initiator that both controllers saw with one address, and the address of a writer that states no machine.
An initiator with two networks, or with a path to one controller, still loses its mask, so a clone can pass for it once.

Tests: `move_gives_claim_to_clone_without_fence.py`, also with `--nvme`, and `released_library_bypasses_claim_after_move.py` in `tests/reproducers/clients`.

Cost: a holder that reaches the destination from another address replaces its earlier boot there, which leaves a fence.
