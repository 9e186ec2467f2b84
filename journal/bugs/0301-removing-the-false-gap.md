# Removing the false gap

## Problem

[The fallback](0201-false-gap-after-a-restart.md) names the journal that has every earlier commit, and a resync replaces
that journal's ID. If the new owner's journal was lost before its first commit, recovery demanded
`--accept-data-loss` although nothing was missing.

## Options

| Option | Result |
|---|---|
| Resync under the old ID | A delayed mirror connection of an earlier attempt would match the record, and could reset a current journal. |
| Adopt the new ID only on reaching `committed` | Another restart of the owner raises `committed`, and the gap is back. |
| Keep the old ID in the journal's header | Chosen. A resync overwrites committed records only with identical bytes. An unclean reboot clears the ID. |

## Two more cases, found by reading

The fallback named only the former partner. If that controller took the pool next and lost its journal,
the other one's journal proved nothing. The fallback now names both.

The fallback was refused whenever two log disks held diverging chains, even if neither was committed. That
rule covered a real case: an epoch commits an older epoch's records without adding its own, and the
fallback is still there when an abandoned chain of a higher epoch turns up. Raft's answer, a first record of the
new epoch, needs space that a full ring lacks. Instead, an owner that did not adopt `in_sync` removes the
fallback before its first commit. That adds one mailbox write to a recovery from the disk log, and
nothing to an ordinary takeover.

## Result

The simulator and the model's `no_false_gap` have lost their exceptions. Without the retained ID, both
report the gap again; the model needs 10 million states for it.
