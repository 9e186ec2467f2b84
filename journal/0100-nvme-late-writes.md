# Late writes over NVMe

## Problem

Linux retries a write on another path as soon as it abandons the first one. The original can still
arrive, after the retry and after a later write to the same sectors. NVMe has no request ID for the
duplicate table. Linux also waits 10 s before it reconnects, so a planned handover should close nothing.

## Options

| Option | Outcome |
|---|---|
| Make each association a pool session that fences the host's earlier ones | Needed, but not sufficient. This was the first design. After a takeover and a giveback, the home owner must give its surviving associations new sessions. One that the host has abandoned would get a session too, and its delayed write would be applied. |
| Close all associations at each change of owner | Safe, but a giveback within 10 s of a takeover finds the host without a path. |
| Rely on the target's keep-alive timeout | Makes an answer depend on a timeout. Delayed keep-alives also defeat it. |
| Wait until the host reads the ANA log | That read can be as old as the delayed write. |
| Wait for a round trip that starts in the new epoch | Chosen. |

## Choice

A target cannot send a request, but it can complete the host's Asynchronous Event Request. With a
limit of one outstanding request, the next one proves that the host received that completion, and so
still used the association after the epoch began. Anything that it abandons afterwards is retried in
this epoch or a later one, where session fencing applies. The ANA event is needed anyway, so the proof
adds no message. `LateWriteAfterAPlannedTakeoverAndGiveback` covers the case.

## The partner answers from its mirror

The partner must authenticate hosts and describe namespaces, and it does so from its copy of the
journaled state. Two findings in the driver's source limit this to an `in_sync` mirror:

- Linux sets the size of the multipath device from whichever path it scanned last, so a stale mirror
  could shrink a resized volume.
- Linux 6.12 deletes a path after a failed authentication or a final refusal, so a restarted
  controller that does not know the hosts yet must answer Controller Busy.

## Wrong guesses

At first, the end of any queue closed the whole association. `nvme disconnect` then took 60 s per path:
Linux closes its I/O queues, requests shutdown on the admin queue, and ignores that queue's end until
the command times out. Now only the I/O queues and the session end.

Similarly, the target closed a queue without completing the command in which the host rejected the
controller's secret, and `nvme connect` hung for minutes. Both showed only with the real driver.
