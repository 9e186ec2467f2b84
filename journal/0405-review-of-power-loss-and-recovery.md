# Review of power loss and the recovery commands

## Who accepts a data loss

An owner with a gap accepted the loss itself as soon as its partner missed one status query. A partner that was
starting, or hidden only from the operator's machine, could still have held the missing records. The partner must now
be absent from the command and from the pair link for 5 s. Refusing altogether was the alternative, but then a
pair whose other controller is gone for good has no way to serve that pool.

Failing whenever any pool stayed offline broke the procedure of 0.1.0 in a script, because its first command recovers only
one controller's pools. The exit status now depends on the named controller's pools and on whether anything was recovered.

## The hang backoff

At its longest delay, a silent owner paused the hosts for 9.1 s (one trial, default timeouts). The delay was a multiple of
`detection.peer_timeout`, so a timeout of 2 s would have given 18 s. It is now at most 8 s.

Freezing each successive owner also started the backoff, although no work was the cause. Only a hung event loop beside
a running one does now. Work that stalls all loops at once therefore moves the pool as before. A controller with one
pool has one loop, so its freeze still counts as a hang.

## Changes of journal.sync

The random seeds kept one setting for both controllers throughout, so only a few scenarios reached the code that
completes the log. A fault now restarts one controller with the opposite setting. 3,500 seeds with it found nothing.

## Readiness

The owner was cut off from one shelf and its partner from another for 0.2 to 14 s under load, and then killed.
In 17 of 18 trials `status` reported a takeover as possible, and the partner served the pool. In the other it named the
missing shelf, and the pool returned with its owner.
