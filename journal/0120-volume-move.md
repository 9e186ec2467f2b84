# Volume move

**Problem.** Move a volume with its snapshots under load, with a pause under 250 ms and each write
applied once, although either pool or the mover can fail at any step. The protocol is in
`docs/formats/move.md`.

**Finding what to copy.** Two snapshots share a block exactly if they read it from the same slot of
the ownership tree, so a scan of that tree gives their difference without reading data. The scan
grows with the mapped data and needs a checkpoint first, so it cannot be part of the pause. The last
passes read a log of writes in the owner's memory instead. Replicating that log would add stored
state to save one round after a takeover.

**Stopping the writes.** The first design journaled a freeze, refused writes while frozen, and
journaled a thaw after a timeout. Hosts would have had to poll. Instead the commit is conditional:
the owner accepts it only if the mover has read the whole log. The hold is then only a queue in
memory that lets the condition become true. It needs no record and no host code, and it can expire.

**Fencing movers.** Session fencing was not enough. It acts on each pool separately, so two movers
can each win one pool, and it is forgotten when sessions expire. The source issues round numbers
instead, and the destination accepts only the highest.

**Hazards in the host, each now a test.**

- Repeating a whole refused write above 256 KiB applies its earlier parts twice.
- A replaced gateway that follows a move opens a new session, which would fence its successor.
- A client that lost the writer claim is unknown to the destination, and would no longer be fenced.
- An idle host would not learn of a move before the source pair is removed.

**Results.** In the simulator, 13 faults at each of 8 steps with 18 seeds (1,872 moves) gave
linearizable histories, equal snapshots and no leftover block. On a shared, overloaded machine, nine
moves under load had cutovers of 6 to 19 ms. The host's longest pause over a whole move was 24 to
293 ms, and its cause outside the cutover was not isolated.
