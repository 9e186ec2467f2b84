# The memory of the map cache

## Problem

With a map cache of 585 MiB, an owner held 1,643 MiB after a fill and random reads (6400). A sizing guide cannot use a cache size that is wrong by such a factor.

## Causes

| Cause | Evidence |
|---|---|
| A page shared one allocation with its reference counts: 4,112 bytes, which mimalloc rounds to 5,120 | During a fill, with a full cache, the owner held 900 MiB: 1.23 times the cache, and 180 MiB of buffers. |
| The worker and the encoders allocate the pages that a fill caches, and readers those that replace them. mimalloc reuses freed memory only in the thread that allocated it, until a whole 64 KiB is free. | The rest appeared only with the random reads. |

## Options

| Option | Verdict |
|---|---|
| The cache owns its memory, and copies pages in and out | A copy for each lookup, or a new way to pin pages |
| Copy a new page into its victim, if that has no other reference | No lock. But checkpoints erase pages, and those are replaced from any thread's heap again. |
| A pool of the process that never shrinks | A controller would keep a partner's cache after the giveback. |
| **Pages of exactly 4 KiB, and one list of up to 4,096 free pages** | Chosen. A full cache then allocates nothing, whichever thread replaces a page. It costs two short locks for each page, and up to 16 MiB. |

## Result

The same pool of 12 shelves, on six cores with two readers, and with a cache of 585 MiB that a fill had filled. One run each, and the two changes were not measured apart.

| Owner's memory, MiB | After the fill | After 20 s of random reads |
|---|---|---|
| 6f03c94e, which wrote 100 GiB | 921 | 1,236 |
| With the list, which wrote 430 GiB | 829 | 819 |
