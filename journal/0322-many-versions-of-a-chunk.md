# Many versions of a chunk

## Problem

Dropping unread versions visited every version once per reader, and storing them searched a list per version. With
1,000 snapshots one checkpoint step outlasted the watchdog, and the partner repeated it.

## Changes

| Change | Effect |
|---|---|
| Versions are sorted by the pre-order of their layers, and each rule keeps a stack | Every rule takes one pass. The time slicer is charged per chunk instead of per 128 writes. |
| Reads cache a volume's view of a chunk that has 16 or more entries | A repeated read does not scan. A version keeps its slot, so only the volume's own changes invalidate its view. |
| An overwrite looks only at the volume's own layer | No scan, unless the block is shared. |
| A difference between consecutive snapshots seeks to the layers between them | A move no longer scans all versions once per snapshot. |

Walking a volume's ancestors with one lookup each would avoid the cache, but the usual chunk has one hot block beside
cold ones whose version is the oldest, so the walk would go through all layers.

## Measurement

A development cluster with files on one virtio disk, built with clang and test hooks, at a load average of 30 to 90 on
32 vCPUs. One volume took 5,000 snapshots, each after a write to each of 16 chunks, with no takeover. Then one NBD
client sent random 4 KiB requests at queue depth 1 to it and to a volume without snapshots, alternately for 1.5 s.
The changes were not timed separately, nor were checkpoints and moves.

| Mean latency, µs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Read, no snapshots | 761 | 380 | 447 |
| Read, 5,000 versions | 686 | 393 | 360 |
| Write, no snapshots | 189 | 227 | 263 |
| Write, 5,000 versions | 195 | 308 | 231 |

## What remains linear

The first write to a block after a snapshot needs the version that it hides and a free slot. Constant time needs
the family's newest versions in a key range of their own, which is a format change. Each checkpoint also writes all
layers to the manifest.

## Block status

A request covers 256 MiB, and 0.1.0 controllers refuse longer ones. Instead of raising that limit, the reply says
how far the following hole extends, up to 4 GiB. Programs that do not know the field ignore it.

## Many clones

8,000 clones that each wrote the same 32 chunks stalled a database for 42 s: each first write took a pass over all versions.

| Change | Effect |
|---|---|
| A checkpoint groups its writes, and its short trims, by chunk instead of by volume | One pass serves all volumes that change the chunk. |
| A read seeks to each ancestor if the family has over 64 layers per ancestor | A clone, or the completion of its partial block, does not scan its siblings. |
| Deferred trims update a family's derived state once | It took a pass over all layers per volume, without yielding. |

With all three, the database's longest request took 0.1 s (one run, on a loaded machine). They were not timed separately.
