# The SPIN model

## Problem

The ownership protocol had only been reviewed on paper. A model must be close enough to `src/ha` to
find its faults, and small enough to be exhaustive in CI. [spec/README.md](../spec/README.md) has the
state counts. All times are from a shared 32-vCPU AMD EPYC VM.

## What it found

**A lost write, after one false alarm and one emptied shelf** (345,000 states, 2 s).

1. B reserves epoch 2 on shelf 0 and stalls. Shelf 0 comes back empty.
2. A, still in epoch 1, checkpoints on shelves 1 and 2 and repairs shelf 0.
3. B reserves shelf 1, counts shelf 0's old reply toward its majority, and writes its record to shelf 1.
4. A writes `stale` to shelves 0 and 2, and acknowledges a write that it has logged there.
5. B's record has the highest epoch, so B's next attempt adopts it and serves without that write.

Denying an empty shelf its vote covers the records that it lost, but not the reservation that it
lost. Takeover now confirms its reservations before it writes. Two shelves then held the epoch at the
same instant, and a repair needs one of them. That costs one round trip without disk I/O. The
mutation `SKIP_RESERVATION_CONFIRMATION` keeps the counterexample.

**A livelock, after one false alarm.** B's record reaches only shelf 0, and A's `stale` only shelf 2.
If A keeps reading a majority with shelf 0 and B one without, each concludes that the other owns the
pool. Takeover also restarted for ever if its read and its reservation saw different majorities.
Mailbox reads now include late replies, and adoption waits briefly for the shelf with the record that
was read. The model assumes this fairness rather than modelling the timeouts.

**A gap without lost data.** This one came up while stating `no_false_gap`: step 5 can name an
unacknowledged record as `committed`. It errs toward staying offline, so it remained until
[0201](bugs/0201-false-gap-after-a-restart.md).

The simulator's two liveness bugs (0050) were outside the first model, which had no one-way partition
and assumed that takeovers do not compete. Both are now modelled, each with a mutation. The model has no
time, so it shows that each mechanism is needed, and not that its delays are long enough.

## Keeping it small

- There are no channels. A shelf request and its reply are one step, and acting on the reply is
  another, so interleaving alone yields delay, loss and freezes.
- A journal position is a bit set ordered by `(epoch, LSN)`. "Newer" is `>` and "prefix" is a subset
  test, in one or two bytes.
- Only reads that would be stale are issued, so reads add no states while the owner is current.
- The shelves are sorted after each step, which merges up to six symmetric states.

The gain of each was not measured separately. Compiler options were, on a run of 2.06 million states:

| Options | Search |
|---|---|
| `-O0` | 20.7 s |
| `-O1` | 15.8 s |
| `-O2` | 7.8 s |
| `-O2 -DNOCOMP -DMURMUR -DNOBOUNDCHECK` | 6.0 s |

`check.sh` uses the last row, but keeps the array bounds checks.

## What did not work

One bound with every feature is too large for CI: three epochs and two faults have 117 million
states. CI runs six smaller bounds that each emphasize one feature. Resyncs are the most expensive:
the bound `2 3 2 1 1 0 1` was stopped unfinished at 217 million states, without a violation.

Applying fairness only after the last fault gave false `service_returns` violations, because unfair
retries had already used up the bounded epochs. It now holds throughout that one run.
