# Slow controllers

## Problem

At full size, the slowest pools were on controllers that had lost two thirds of their CPU, or had a sixth of the usual link. They kept their pools, and their partners waited for their
mirrors. The existing detection excuses every delay once a network carries 15 MiB/s, and sees no CPU at all.

## Options

| Evidence of a slow machine | Result |
|---|---|
| Who waits for whose mirror | A fast machine with a hot pool looks the same, and so does the idle one of two slow machines. The pool would move back and forth. Not built. |
| The scheduler's run delay, or stolen time | Says that a controller is starved, but not that its idle partner would do better. It covers no link. Not built. |
| Both controllers run the same probe when hosts wait | Chosen. |

Each probe yields two figures, because either alone misleads:

| Figure | Differs between equal machines if |
|---|---|
| What the probe itself gets | One machine is busier |
| What the whole process gets during the probe | Other tenants contend for both, and one process has more threads or connections |

The network probe has connections of its own. On the existing ones, a shelf with slow disks would hold up only the owner's probe.

## Measurements

One run each, on a 32-vCPU VM at a load average of 150, with real processes in network namespaces (`test_slow_controllers.py`):

| The owner | The pool moved after | `status` |
|---|---|---|
| Runs for 10 ms of every 100 ms | 6.8 s | 0.4 cores against 1.6 |
| Sends at most 25 MiB/s | 5.2 s | 13 MiB/s against 423 |

Both got their pool back after the limit ended. In the simulator, two equally capped controllers and capped disks move nothing.

## Open

- The rate after the move, against that with the slow controller stopped, is not measured. The pools are then in the same state as with a stopped partner, apart from a probe of 0.7 s every 10 s.
- The setting is off until it has run on separate machines, whose uneven links could give wrong verdicts. Those cost a takeover and the mirror, and no data.
- A controller that restarts while it is slow gets a resync and, after `giveback.stable_period`, its pools, unless a round has run by then. A round before each resync would close that.
- No probe covers inbound traffic or a separate pair link.
