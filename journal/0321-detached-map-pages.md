# Unreadable map pages are detached

## Problem

A checkpoint that had to update a page with more damaged columns than parity failed forever, so one page
stopped all writes of a pool.

## Options

| Option | Why not |
|---|---|
| Rebuild from the stripe headers | Headers hold location keys, but no layers, so they cannot rebuild ownership. Below a lost interior page they cannot say which of two blocks is newer. |
| Replace the page with "lost" entries | It discards data on an error that may pass. |
| Leave the updates in the parent's buffer | The buffer holds 138 entries. |
| Write each page twice | It does nothing for 0.1.0 pools, or when both copies are hit. |
| **Detach the page, and consult it last** | Chosen. |

The tree continues without the page and keeps its tombstones in that range. When the page is readable again,
its entries are merged below the newer ones, and its children become detached subtrees in turn. That rewrites
everything below it, so an interior page is detached only after a second attempt one second later. Garbage
collection still rescues the blocks of a lost location leaf, because it never reads leaves.

Ownership was the hard part: a write needs a free slot and the versions that it hides. Two facts avoid both.
A layer created after the detachment has no entries in the detached page, and hides all that it does not know.
A slot above the pool's highest cannot collide. So a volume gets a new layer at its first change there, and
everything that its new layers do not decide is an error. Hidden versions and per-volume counts are settled by
a sweep after the page returns. A family without volumes is purged by key, so that deleting frees its space.

## What testing found

After a page is detached, its keys lead to its sibling. If that one was unreadable too, each attempt rolled back
to the same state: 5 of the first 12 random seeds hung. Detachment now repeats until the key's path is readable.

## Not done

The manifest and the pool's metadata have one erasure-coded copy each. A running owner replaces both with each
checkpoint, and no longer needs to read them. If they are lost while no owner runs, the pool cannot open.
