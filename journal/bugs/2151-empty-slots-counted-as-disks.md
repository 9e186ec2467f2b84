# Empty slots counted as disks

**Found by** a model that had not written the code. A controller restarted after `data_disks_per_shelf` was raised and before `disk add`. The pool offered the capacity of
disks that did not exist, and all writes stopped when the real ones were full. The slots also outlasted a restored cluster file, and blocked `rolling-restart` and `disk grow`.

**Cause.** The disk table was extended to the configured size at every restore, and each checkpoint stored all of it.

**Fix.** Only a new pool takes its slots from the configuration. Later, a slot is added when a shelf reports a disk in it. A restore drops the last slots
if they never had a disk and no segment refers to them.

**Tests.** `StoredSlotsThatNeverHadADiskAreDropped`, `disks/uninstalled_disks_count_as_capacity.py`, `disks/uninstalled_disk_slots_are_permanent.py`.
