# Local logs become the default

## Problem

The targets of 3.1 bytes sent and 2.1 written per host byte are for the defaults, and only [local logs](4303-local-logs.md) reach them. They also tolerate fewer double failures, which no upgrade may impose on a pool.

## Decision

They are on for new pools. On [separate machines](5300-two-pairs-on-separate-machines.md) they raised the rate by a quarter, carried an offered load that 6cec25df fell behind on, and lost nothing in power losses.
The required design has the same two copies, in the two controllers' journals, and allows a pool to stay offline when both controllers are gone.

| How an upgraded pool keeps its mode | Result |
|---|---|
| `config generate` and `dev up` write `log = "controllers"` | Gateways of 6cec25df refuse the key, and a file written by hand gets the old mode. Not built. |
| The feature level at the pool's creation | The record does not keep it. |
| `"auto"`, and a flag in the pool's first record | Chosen. It also keeps a pool that was created with `"shelves"`. |

The manual allows a controller's directory on tmpfs, where a local log would silently end the promise about power losses. So `"auto"` refuses such a log, unless the pool was created on shelves in memory too.

## What gets worse

The model's only gap with local logs follows two destroyed devices (`destroy_journal_device`), and its `service_returns` covers one fault. It has no waits for absent nodes, restored copies or damage, so the other
[cases](../docs/guarantees.md#with-local-logs) come from the simulator and from running the fault suite with the new default. That added one: both controllers restart while the pair link is down, and wait for it.
A test that erases both controllers or reads a log disk now selects `"shelves"`, and those of power losses, random faults and stale mirrors run with both.

That list was still incomplete. Seed 2000458 lost a write unnoticed, with one controller restored from a recent copy and the other's device erased. Recovery now waits for a command there. The model should learn restored copies.

## What the default exposed

| Finding | Cause | Change |
|---|---|---|
| On a busy machine, 6 of the first 33 fault tests dropped a mirror because a local log was "slower than the disk log" | The disk log is stopped, so its latency was that of the idle pool. All devices had slowed alike. | While a log is suspect, the owner times mailbox writes, and compares with those too. No such drop in the next 250 tests. |
| One slow write kept an idle pool on the disk log for good | Only a further write could clear it | Three are needed |
| Both journal files were replaced by copies, beside intact local logs, and the pool stayed offline | A journal with a current ID was not compared with its log. A copy from the last 100 ms would have lost writes. | The log always continues the journal, as in the model |
| A flipped bit in a survivor's journal had no source of repair | The repairer read only the partner and the log disks | It also reads the local log |
| A controller with a slow path to the shelves was no longer found slow | Commits do not use that path, so only pacing delays the hosts | A filling journal also starts a [comparison](5302-slow-controllers-by-default.md) |

A lost acknowledgement on a failing pair link can still pass for a lagging log. That only keeps the disk log for 10 s after the resync.
