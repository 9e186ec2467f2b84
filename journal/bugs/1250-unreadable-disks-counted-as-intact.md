# Unreadable disks counted as intact

A model that had not written the code found both cases, with the two data disks of one shelf `unreadable`. `disk replace` gave up a
failed disk that reads depended on, without `--accept-data-loss`. And a shelf that started empty was invalidated instead of becoming `missing`.

**Cause.** `Disk::is_intact()`, which selects the sources of a rebuild, ignored read errors. A new owner also decided before its first probes.

**Fix.** An unreadable disk is not intact. A new owner that finds a replaced or rolled-back disk decides after 0.5 s, 0.4 s after it has sent its probes.

**Not changed.** The mailbox's mask of required shelves still counts unreadable disks. Otherwise one permanently bad sector would refuse
every takeover with another shelf down.

**Tests.** `store/disk_replace_counts_unreadable_disks.py`, `EachOwnerAwaitsOriginalsWhileAnotherShelfIsUnreadable` and
`FailedDiskIsRequiredWhileAnotherShelfIsUnreadable`.

**Cost.** One permanently bad sector makes a whole disk `unreadable`. If another shelf then returns empty, its rebuild needs `disk replace --accept-data-loss`.
