# Accepted losses without a gap, and overtaken groups

## An accepted loss that leaves no gap

`--accept-data-loss` ended the waits for an absent partner or log disk like `--from-disk-log`, and raised the data generation only at a gap.
A copy that lacks just the last writes has none ([5003](5003-an-empty-partner-rules-out-nothing.md#open)), so hosts went on with old data.

| Option | Result |
|---|---|
| Every takeover with the option raises the generation | Safe, but it detaches the hosts of a pool that the partner could have taken by itself. |
| It does so if it has ended a wait | Chosen. The option also no longer ends the waits of later automatic attempts, which would have raised nothing. |

## A group that overtakes another

`test_pool_leaves_a_lossy_owner[no-sync]` paused for 38 s once ([bugs/5801](bugs/5801-failures-of-complete-runs.md)). Since the [log threads](5001-log-threads.md), a small group from the loop can
pass a large one from the thread, and a direct write can pass a forwarded one. A fence between the two leaves a hole, which recovery took for a damaged record.
It then needed the owner's journal. With a hole on both disks, a stale mirror stayed offline after the owner's death, so the cause was worse than its symptom.

310 seeds of the simulator's lossy owner left no hole. A counter in the real test showed one on both disks, in one of the four runs that read the disk log. `OvertakenGroupTest` stalls the log thread instead.

| Option | Result |
|---|---|
| Use one connection to a shelf until its writes are answered | Each change between the loop and the thread, and each turn of the forwarding source, would drain the pipeline. |
| The shelf writes in the order of the offsets | It would have to copy and hold most forwarded writes. |
| Recovery recognizes the hole | Chosen. The first later header starts a group, as that group's parity descriptor shows. After a damaged header, the descriptor begins earlier. |

The first version looked for block boundaries at both ends of the hole. It missed the commonest case, a disk log that has just started inside a block.

A hole says no more about its group than an empty tail does. It still counts as a possible copy beside an absent log disk, and a later padding still proves that the group was durable.
One history is no longer told apart: both disks lose the whole of one committed group, keep a later one that was outstanding with it, and the owner's journal is gone.
The same loss of the last group has never been visible.
