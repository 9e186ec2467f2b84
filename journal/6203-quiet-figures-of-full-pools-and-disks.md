# Quiet figures of full pools and of the disk

All are from an otherwise idle Zen 3 VM with 32 vCPUs and polling threads, before compression.

## A full pool without a shelf

`bench/full_pool.py`, on tmpfs. [5430](5430-a-full-pool-without-a-shelf.md) had only runs on a busy machine.

| Thousand writes/s | 33% full | 99% | 99%, shelf down | Share of 99% | Share of 33% |
|---|---|---|---|---|---|
| Run 1 | 137 | 41.7 | 31.9 | 0.77 | 0.23 |
| Run 2 | 136 | 38.7 | 31.5 | 0.81 | 0.23 |
| Run 3 | 149 | 40.2 | 34.7 | 0.86 | 0.23 |

The target of 0.6 holds against the equally full pool. Against the 33% full one it is missed by more than on the busy machine, which had held that pool to 65,000 writes/s. The full pool's rates are about those of the busy
machine, so their limit is not the number of cores. **Being full costs a factor of 3.4, and the shelf only 1.2.** The likely limit is garbage collection on the pool's one worker, which 5430 measured at 28 and 53 µs per write. These runs were not profiled.

## Streams on the disk

`bench/deployed.py disk-streams`, one run of 3 s each. Both local logs and all shelves share one virtual device.

| Setting | MiB/s | Share of fio after parity | The device, MiB/s; fio | Busiest thread |
|---|---|---|---|---|
| Local logs | 605 | 20% | 2,073; 4,522 | The partner's loop, 84% |
| The shelves' logs | 457 | 15% | 1,639; 4,632 | A shelf's loop, 93% |
| No `journal.sync` | 1,226 | 37% | 1,837; 4,962 | The mirror's thread and the partner's loop, 98% |

Two logs and the stripes write 3.5 bytes per host byte, so **one device allows at most 43%**, and the target of 50% needs the logs elsewhere. Without them, the mirror is the limit, not the store.
With them, nothing is saturated, which suggests that hosts wait for the logs' synced writes. fio's writes are not synced.
