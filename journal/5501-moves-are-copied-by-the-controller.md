# The source's controller copies a move's data

## Problem

A move's data passed through the manager, which had its own copier beside replication's. Every byte crossed the network twice, and the manager's one thread bounded all moves together.

## Options

They were compared by reading the code. Only the chosen one was built.

| Option | Result |
|---|---|
| The whole mover runs on the source's controller | No second protocol, but the mover's state is in the managers' log, and each takeover would restart it. |
| The manager plans, and sends batches of ranges as copy jobs to the source's owner | Chosen. Rounds, the write log, throttling and the cutover stay as they were. Only the data path changes. |

A job runs on the copier thread with replication's `RangeCopier`. The manager's copier and its read-ahead are deleted.

## What the jobs need

- A resent job could overwrite a later job's data with what it had read earlier. So the owner executes each job number once, and keeps its result until the manager reports it answered.
- A new owner does not know which jobs its predecessor still has in flight. So it refuses the jobs of a round that began before its takeover, and the manager starts a new round, which gives each volume a new image.

## Cost

- Controllers must reach the other pairs' ports.
- A controller of 6cec25df has no copy jobs. Upgraded managers refuse to move a volume out of such a pair. Moves into it still work.

## Measurement

`bench/volume_move.py` on tmpfs, on a VM with a load average of 50 to 80. The two builds ran one after the other, so the noise is large. Rates are in MiB/s.

| Load | The manager's copier | The controller's |
|---|---|---|
| 2,000 requests/s | 318; 333 | 359; 455; 494 |
| 20,000 requests/s | 139; 161 | 322; 273; 289 |
| Unlimited | 152; 168 | 272; 336; 334 |
