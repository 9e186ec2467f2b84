# Moves that survive a rollback

**Problem.** The commit of [entry 0120](0120-volume-move.md) deleted the source's data while the commit
and the copy were only in the two pools' journals. After `--accept-data-loss` in the destination, the
volume was gone or a snapshot had holes. After it in the source, both pools served the volume.

**Options.**

1. Wait for both pools' checkpoints between the commit and the activation. That is the simplest correct
   design, but hosts then pause for a checkpoint of the whole journal backlog, which grows with the load
   of unrelated volumes and takes seconds on slow disks. Not built.
2. Let hosts choose between two copies by a move counter. A host must then reach both pools, so it reads
   the stale copy whenever the current one is offline, and 0.1.0 hosts would never compare. Not built.
3. Checkpoint the *possibility* of a commit beforehand, and keep the old copy until afterwards. Chosen:
   every checkpoint is outside the pause, and the pool enforces the rule for hosts of any release.

The cost of the third is availability in one case. A source that is rolled back between the preparation and
the checkpoint of the commit withholds the volumes until a manager reaches both pools.

**Measurements.** `bench/volume_move.py --size 256M --trials 1`, three runs of each release in turn, on a
32-core Xeon VM with a load average of 30 to 58 from other work, adaptive polling, and journals and disks on
its virtual disk. 0.1.0 was built with g++ -O2 and the new code with clang -O1, so the comparison is rough.

| Load | Cutover, 0.1.0 | Cutover, new | Host's longest pause, 0.1.0 | Host's longest pause, new |
|---|---|---|---|---|
| 2,000 requests/s | 2.5 to 3.6 ms | 1.6 to 7.0 ms | 15 to 20 ms | 16 to 25 ms |
| 20,000 requests/s | 6 to 22 ms | 6 to 11 ms | 35 to 56 ms | 31 to 86 ms |
| Unlimited, queue depth 32 | 5 to 12 ms | 13 to 18 ms | 35 to 54 ms | 59 to 106 ms |

The whole command took 1.3 to 5.6 s instead of 0.6 to 2.9 s. It now includes three waits for checkpoints.

**Revert, not repeat.** When the destination loses the activation, copying the retained data again into
the same images would let a delayed write of a fenced mover land on a live volume. New images have new
IDs, which hosts that already hold a redirect do not know. So the source takes the volumes back, and the
move ends as cancelled.

**Evidence.** Version 1 took "no such import" for "activated", which is also what a rolled-back or
reformatted pool says. The destination now keeps an `ACTIVATED` record under the move's random ID until the
source has checkpointed its end. Comparing pool UUIDs adds nothing to that: for a reformatted destination,
the revert is the right outcome.

**Wrong guesses.**

- A `seal_import` record after the last copied write looked sufficient to detect an incomplete image. A
  refused commit is followed by more writes, and a rollback can land on the earlier seal. The pool's data
  generation has no such gap.
- Discarding the import right after `finish_export` looked harmless. A source that loses that record is
  committed again, finds no import, and reverts: both pools serve the volume (`move-end-checkpoint`).
- The first 100 simulated seeds failed 12 times, all because a host that held a redirect to an aborted
  import reported a missing volume. It now asks the source again. Six of the next 500 failed because it
  ignored the source's answer that it had lost data too.
- With real processes, a copy limited to 16 KiB/s noticed a rollback after 48 s, and its import blocked the
  next move meanwhile. The mover now asks both pools every 250 ms.

**NVMe hosts.** A session ends with its connection, so it says nothing about a host that is reconnecting.
Refusing every host that has an NQN would also block `pair drain` for hosts that use only the gateway. The
pool instead journals a mark at a host's first connection and clears it at an orderly shutdown.

**Snapshot groups.** A move that would split one is refused, not extended: the operator did not ask to
move the other volumes, and they may be large or have NVMe hosts.
