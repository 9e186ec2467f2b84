# An accepted data loss and a move lift a fence

A model that had not written the code found it. A fenced library process opened its volume again after a rollback and a move, and
overwrote another host's write. It is still open. b565d36 has it too; the fence across moves had closed it, and the repair of
reopening reopened it.

**Cause.** `cluster_client.cc` takes every `kDataLoss` as proof that the old client has passed the move's fences.

**Fix.** None yet. Only the destination's identity check should replace the client.

**Test.** `tests/reproducers/clients/accepted_loss_and_move_lift_fence.py`, which is expected to fail.

**Cost.** None.
