# Stamps on the map's pages bound a comparison of snapshots

## Problem

`attach --since`, and a replication without its change log, built both snapshots' views of every chunk. The time grew with the volume's allocation, however little had changed.
A faster path, which reads only the entries of the layers between the two snapshots, was used only in families of over 32 layers, for at most 8 layers between. It too read every leaf.

## Options

They were compared by reading the code. Only the chosen one was built.

| Option | Result |
|---|---|
| A fourth tree, keyed by layer and chunk | Exact, but each first write of a chunk after a snapshot updates two trees, and the collector, the scrub and the repair must know it. |
| A bounded summary of chunks in each layer | Scattered writes fill any summary that 262,144 snapshots can afford. |
| The journal's change log, for all snapshots | It is in memory, so a nightly backup would rarely have it. |
| A stamp in each page's unused header word, and in each layer | Chosen. No page is added or written more often. |

The tree is copy-on-write, so a page is at least as new as all below it. The comparison stops at each page that is older than its oldest layer.
The stamp rises only with volume operations, so 32 bits last, and it saturates. Pages and layers of earlier formats have stamp 0, which excludes nothing.

## What the time is proportional to

It reads the pages that were written since the base, and their children. So it also pays for writes after the newer snapshot, for the collector's relocations, and for the sweep after a snapshot's deletion.
A leaf covers at most 42 MiB of a volume, so scattered writes soon touch every leaf. There are then more changes than leaves.
It still compares whole views if the base is not an ancestor, as after a restore, while a large trim awaits its sweep, or while map pages are unreadable.

## Measurement

`bench/snapshot_comparison.py`: a volume of 128 GiB with a block in each chunk, a cached map, and one run of each build on a busy VM. The times include `nbdinfo`.

| Scattered changed blocks | Before | After |
|---|---|---|
| 128 | 0.381 s | 0.012 s |
| 1,024 | 0.383 s | 0.014 s |
| 65,536 | 0.431 s | 0.084 s |

That is the gain of both changes together: the faster path for every family, and the stamps. In a unit test with a cold map of over 1,200 leaves, a comparison of 20 changed blocks reads 152 pages.
