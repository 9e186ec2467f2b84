# A disk that failed every read stayed online

A model that had not written the code found it. The disk's writes succeeded, so it stayed `online` with `degraded_bytes` 0, and replacing
another shelf gave EIO.

**Cause.** Only write errors changed a disk's state, and no repair was read back.

**Fix.** After a read error, `DiskQueue` reads a block in the other half of the disk, and a repair of an unreadable sector is read back. If either
fails, the disk is `unreadable` and its data is degraded until that read succeeds. A new owner reads one block of each disk.

**Tests.** `disks/unreadable_disk_stays_online.py` and `DiskThatFailsEveryReadIsReportedByEachOwner`.

**Cost.** One 4 KiB read for each disk 100 ms after a takeover. A new owner learns of single bad sectors only when it reads them.
