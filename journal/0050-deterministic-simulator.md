# The deterministic simulator and what it found

## Design

- **One callback per event.** A fault can occur between a callback and the flush of its output, which
  is where a real process loses replies.
- **Rounds with a damage budget.** Random destruction soon removes every copy of some data, and then no
  check applies. Each round starts healthy and records what it has destroyed, so the checks know whether an
  operator or a rollback is justified.
- **Faults at probes.** A takeover step lasts about a millisecond in a run of about 17 s, so random times
  rarely hit it. Each round selects 12% of the probes as triggers.
- **Scenarios as regression tests.** Any change to the code changes what a seed does.

A seed costs 0.10 to 0.16 s of CPU, measured on a shared 32-core machine. The aim was tens of milliseconds,
but the profile is flat: `memmove` has 12%, the allocator 15% and the event queue 8%.

## Bugs

| Frequency | Symptom | Cause | Fix |
|---|---|---|---|
| About 1 seed in 80 | A disk stayed unavailable after transient I/O errors. With several such disks, checkpoints stopped for good. | A disk whose label write failed was retried only at the next reservation, and nothing caused one. | The shelf retries it every `detection.shelf_timeout`, and on success invalidates the session token. |
| 2 in about 10,000 | Damaged blocks remained after a completed scrub. | The scrub skipped the disks of a shelf that was reconnecting. | It repeats the step for up to `detection.shelf_timeout`. |
| 3 in about 10,000 | A one-way partition of the owner kept the pool offline until it ended. | The owner could send but not receive. Its mirror timed out and it wrote `stale`, which forbade the takeover. | After a mirror timeout, the owner needs answers from two shelves before it writes `stale`. |
| 1 in 100,000 | An operator's takeover timed out. | Both controllers kept preempting each other's reservation, because the backoff of at most 25 ms was shorter than a takeover. | The backoff doubles after each preempted takeover. |

Each has a scenario in `tests/unit/simulator/scenario_test.cc`. The third may need a proxy to occur in
practice, because TCP soon stops sending new data without acknowledgements.

Two more failures, each 1 in 2,000, were limits and not bugs: a gap over unacknowledged records, and
transient read errors on one shelf while another was empty. `docs/simulator.md` states both.

## Strength of the random search

Seeds 0 to 99,999 ran after the first three fixes: 76.7 million requests, 1.36 million faults (including
those that the damage budget refused) and 493 simulated hours, in 22 minutes with 12 jobs on the shared
machine. The fourth bug was the only failure. No seed found a lost or wrong write. No seed reached the
probes `store.reclaim_transaction` and `store.zeroing_deferred`, or those for damage beyond the parity.

The same seeds ran again at `889b4f4`, with access control in the workload: 85.3 million requests and
1.44 million faults. Seeds 22065 and 82090 failed through a fault of the workload. A session expired
during a volume creation, whose outcome was therefore unknown, and the repeated creation correctly got
`kAlreadyExists`. The workload now looks the volume up before it repeats the creation. With that
change, at `1002cc3`, all 100,000 seeds passed, in 140 s on 16 VMs of 8 cores.

Failures in 200 seeds with one mechanism removed:

| Mechanism | Failed seeds |
|---|---|
| Duplicate table | 99 |
| Shelf epoch check | 59 |
| Mirror wait | 32 |
| `stale` mailbox write | 10 |
| Mailbox write-back | 4 |
| Read ownership check | 0 |

A host that sends a write to an isolated owner blocks, and stops reading from it. Half of the seeds now
have a read-only host, which raised the last figure only to 1 in 300. The tests therefore use a directed
scenario for every mechanism.
