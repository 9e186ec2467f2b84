# The next lap spares a live group's parity

## Problem

A checkpoint ends at a boundary record, which is usually inside a group of the disk log. The parity of that group covers its
checkpointed start too. A nearly full ring reused those bytes, so the parity could no longer rebuild the group's live sectors
([3001](3001-parity-ignored-a-partly-checkpointed-group.md)).

| Option | Result |
|---|---|
| Lower `get_offset_limit()` | That limit also bounds a scan and a mirror, and appending beyond it aborts. A journal of an earlier release can be beyond the lower one. Not built. |
| End the parity before each boundary | Needs padding that ends no group, which recovery would count as evidence of a durable one. A format change. Not built. |
| Lower `get_free_bytes()`, which admission uses | Chosen. |

The ring takes each live group's start from its parity descriptor, so a mirror and a restarted owner know it too.

## A deadlock that the change could add

Admission assumes that a full ring has a sealed generation, whose checkpoint frees space. While the shelves stall, one group can grow to
the size of the ring. After its last checkpoint only its padding is live, nothing is sealed, and no byte is free. The owner therefore
requests a checkpoint while the retained start exceeds a quarter of the ring.

That case comes from reading the code. Three simulated loads with stalled shelves did not deadlock without the request, probably because the
scheduler admits less than a whole ring. So no test fails without it.

**Test.** `FreeBytesExcludeTheCheckpointedStartOfALiveGroup`, `WritesContinueAfterTheLargestGroupThatHostsCanCause` and
`next_lap_defeats_parity_repair.py`.

**Cost.** A checkpoint frees space only up to the start of the group in which it ends.
