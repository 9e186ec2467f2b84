# Explicit pool creation

## Problem

A controller that found three empty shelves and had an empty journal created the pool. Five nodes that
started before their mounts looked the same, and served an empty pool under the old name. That pool
issued the same volume and client IDs again, so a gateway of 0.1.0, which checks no pool UUID, wrote to
an unrelated volume.

## Who creates

| Option | Result |
|---|---|
| A flag in the cluster file, or an option of the daemon | It stays in the file or the unit, and the next restart creates the pool again. |
| A format command on each of the five machines | Safe, but 200 commands for 40 pairs, and replacing a node would need one too. |
| One request to the running home owner | Chosen. The permission lasts as long as the request. |

`pool create` also needs the partner's answer, because its journal may be the only witness of an earlier
pool. The manager needs no new key: a volume's entry names its pool, and a pair is active only after all of
its pools have answered. An active pair of which another pool still exists has had a pool added.

## IDs

A pool without a manager cannot know that it had a predecessor, so every pool gets an offset. Only a
cluster that `dev up` has just generated, with a new secret, starts at 1.

| Option | Result |
|---|---|
| Start with a random data generation, which skips 2^22 IDs each | Only about 500 choices. |
| Derive the offset from the time | Depends on the clock, and a pool that issues more than one ID per second overtakes it. |
| A random offset from 2^28 to 2^31 | Chosen. An old ID names one of N new volumes with probability N in 1.9 billion. |

Client IDs get the offset too. Otherwise an old gateway's requests would enter the duplicate table of
another host's session, and that host's write could be answered without being applied.
