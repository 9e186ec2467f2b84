# The false gap after a restart

## Problem

Step 5 of a takeover records the end of the adopted chain as `committed`, because the former owner may
have acknowledged any of it. When an owner takes its own pool again, that end can be an unacknowledged
record that no other copy has. If its journal was then lost before the first disk log write, the partner
reported a gap and needed `--accept-data-loss`, although it had every acknowledged write. 36 of 100,000
simulator seeds did that. A takeover by the partner is not affected: the former owner has all its records.

## Options

| Option | Result |
|---|---|
| Keep the earlier `committed` | A partner whose journal lost its tail in a power cut would serve without acknowledged writes. The model's mutation `SKIP_FALLBACK_JOURNAL_CHECK` shows it. |
| Write the disk log before the record | The log write no longer overlaps the opening of the store, so the pause grows. Not built. |
| Keep the earlier evidence in the record until the first commit | Chosen. It adds no I/O. |

Every commit since step 5 is on two log disks. Every earlier one is there too or, if the pool was
`in_sync`, in the partner's journal, provided that its ID is unchanged. A chain that includes all of
those copies therefore has every committed record, whatever `committed` says.

## Result

The simulator ran 4,000 seeds with its faults concentrated on steps 5 and 6 and the start of a resync.
Fifty recovered through the fallback, with every acknowledged write. One still reported a false gap,
because a resync had already replaced the partner's journal ID. Delaying the resync until the first
commit would remove that case, but a pool whose log disks fail could then never commit again, so it remains.

The model's `no_false_gap` used to excuse every gap once any journal was lost. It now excuses only
that case, and the controller whose own journal was lost.
