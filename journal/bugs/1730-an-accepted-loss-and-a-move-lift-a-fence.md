# An accepted data loss and a move lifted a fence

A model that had not written the code found it. A fenced library process opened its volume again after a rollback and a move, and overwrote
another host's write.

**Cause.** After `kDataLoss`, `cluster_client.cc` replaced the volume's client by one that started in the volume's present pool. Only the
source of a move knows which processes it has fenced.

**Fix.** Before the replacement, the process follows every move from the pool in which it last used the volume, in new sessions that inherit
its identity. If that pool has lost the volume, it starts in the pool before, which has taken the volume back.

**Test.** `tests/reproducers/clients/accepted_loss_and_move_lift_fence.py`, with its options.

**Cost.** Opening such a volume needs that pool. If its pair has been removed, restart the process.
