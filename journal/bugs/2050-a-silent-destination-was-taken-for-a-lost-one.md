# A silent destination was taken for a lost one

## Problem

Found by a model that had not written the code.
`move cancel --accept-data-loss` succeeded while the destination ran behind a partition, or was missing from the cluster file. Its hosts kept writing the abandoned copy.

## Cause

The absence of an answer counted as proof that the controllers had stopped.

## Fix

The command needs a refused connection from both controllers, whose addresses the export has. For machines that are gone, the operator removes the pair first.
A lease was rejected: the destination would stop serving whenever the managers or the source fail.

## Test

In `tests/reproducers/manager`: `unreachable_destination_serves_cancelled_move.py` and `cancelled_move_abandons_running_unlisted_pair.py`. Also `test_silent_destination_is_abandoned_only_after_its_removal`.

## Cost and limits

No node can tell a destroyed pair from a partitioned one. A pair that is removed while it runs behind a partition, or behind a firewall that rejects connections, still serves its hosts.
So the command also requires the operator's confirmation, `--destination-stopped`. A fence in the destination's mailbox would need its shelves, which a lost pair lacks, and the
same firewall hides them. `rejected_destination_serves_cancelled_move.py` and `removed_destination_serves_cancelled_move.py` show the refusal.
