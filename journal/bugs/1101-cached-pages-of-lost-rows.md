# Restored data was lost at the next takeover

**Found by** a model that had not written the code. After three disks were lost, a volume was restored from a backup and `loss list` was empty.
A planned takeover made all 3,000 restored blocks unreadable.

**Cause.** The ownership pages existed only in the owner's cache. Garbage collection finds pages by their stripe header, which was lost too.
An overwrite changes no ownership page, and the loss monitor read the pages from the cache.

**Fix.** When rows are lost, the loss monitor first lists the page addresses of all three trees from their interior pages. It retains each page of
those rows that is in memory, and the next checkpoints write them again. Until then the manifest asks the next owner for a scan of the map,
so a takeover in between lists the blocks as lost.

**Tests.** `CachedPageTest`, `tests/reproducers/takeover/restored_data_lost_at_next_takeover.py`.
