# An isolated standby reported an old capacity

A model that had not written the code found it.

**Symptom.** READ CAPACITY on a standby that was cut off from the owner returned the size from before a resize.

**Cause.** Only the NVMe target checked that its view was current.

**Fix.** Such a standby answers NOT READY and omits the block descriptor of MODE SENSE. Once its view is current, it reports CAPACITY DATA HAS CHANGED
to the sessions that asked.

**Tests.** `isolated_standby_reports_old_capacity.py`.

**Cost.** A path cannot be scanned while its standby does not hear the owner.
