# Unique names without managers

## Problem

Without managers each command has its own catalog, so two commands could create one name in two pools.

| Option | Result |
|---|---|
| Create, look for a duplicate, and delete it | A host can attach the loser first, and a crash leaves both. |
| Reserve the name in one pool | A crashed command's reservation needs a timeout or a fence, and a new record type. |
| Read the target's catalog generation, then fence and query the other pools | Chosen. It needs no new state, and also works with pools of release 0.1.0. |

Let A create in pool P and B in pool Q. If A's command precedes B's fence of P, B's query sees the
volume. Otherwise A succeeds only if it read P's generation after that fence. It then fences Q after B
has read Q's generation, so B is refused or A's query sees B's volume.

Creations of different names fence each other too, so a refused one waits for a random, growing time.

A host that asks every pool used to take the first answer. It now waits up to 500 ms for the others,
but not for a pool that is known to be offline: a fixed wait delayed every attach during an outage.
