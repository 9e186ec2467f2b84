# Moves and lost pools

[Entry 0370](0370-moves-that-survive-a-rollback.md) assumed that a recreated destination is harmless,
because it has no `ACTIVATED` import. Two tests with real processes disproved that.

- A mover read the activation, and then polled for the checkpoint that covers it. Its client reconnected to
  the recreated pool, which had the same epoch and data generation. Once that pool's checkpoint passed
  the old offset, the source deleted the only copy.
- A frozen gateway followed its redirect into the recreated pool, and wrote to the unrelated volume
  that had the ID. It had taken the absent name for a volume that had moved on.

| Option | Result |
|---|---|
| The mover reads the import again after the checkpoint | Leaves every other client of a recreated pool unprotected. |
| The redirect carries the pool's UUID | Tombstones of 0.1.0 have none, and the volume's identity says more. |
| The owner announces the pool's UUID, and a follower requires its volume's name | Chosen. Hosts of release 0.1.0 do neither. |

A renamed pool needs nothing: its controllers refuse to start.

## The override

A revert without the destination's answer can discard acknowledged writes, so it is never automatic.
Requiring that the pair has left the cluster file was rejected: its other pool may be intact, and
attached hosts would not notice the removal. The revert changes the content ID, which is how a host
without a manager tells the two copies from one volume that has moved between two answers.
