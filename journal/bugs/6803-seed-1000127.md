# Seed 1000127 leaves the pool offline

**Open.** The seed passed at fdebf970 and fails at d30f23ac. No commit between them changes recovery, so their timing has exposed the bug. `scripts/test.sh` omits this seed until it is fixed.

    build/simulator/pairstore_simulator --seed 1000127

The pool has no `journal.sync`, and `takeover.on_stale_mirror = "recover"`.

| Second | Event |
|---|---|
| 6.6 | Every node restarts. controller0 takes the pool at epoch 3 and LSN 404, and is at once cut off from all shelves but a data shelf. |
| 8.7 | controller0 and the shelves lose power, and part of shelf0's log is overwritten. |
| 11.3 | controller1 reads the disk log, uses its fallback, and serves from LSN 402. |
| 11.7 | It stops, because controller0 has a receipt for LSN 403 of epoch 2. Only `--accept-data-loss` would end that. |

The simulator reports only that the cluster does not recover. First find out whether LSN 403 was committed. If not, controller0 has recorded an inherited record as committed. If so, controller1 has lost it,
and the check of [overtaken groups](../6001-accepted-losses-and-overtaken-groups.md) is the first suspect.
