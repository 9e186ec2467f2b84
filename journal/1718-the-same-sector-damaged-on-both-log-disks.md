# The same sector damaged on both log disks

A model that had not written the code found it. After a power loss of every machine, such a write is dropped as a torn tail. It is
still open.

**Cause.** An acknowledged record with one damaged sector on both disks equals one whose write was torn there.

**Fix.** None yet, and none was built. Waiting whenever two copies are broken would make ordinary torn writes need
`--accept-data-loss`. Keeping the record with an unreadable range would fail reads after a real torn write, because the host's
resend counts as a duplicate. A commit record is exact, and adds a log round trip to each write.

**Test.** `tests/reproducers/admitted/same_sector_damaged_on_both_log_disks.py`, which is expected to fail.

**Cost.** None.
