# A stalled disk gave hosts read errors

A model that had not written the code found it. During a rebuild, one disk of another shelf stalled for 3 s, and reads that arrived after 2 s gave EIO.

**Cause.** The shelf answered requests for a stalled disk with `kIoError`, and five such replies made a column unreadable.

**Fix.** It answers with `kUnavailable`, for which reads, rebuilds and garbage collection wait.

**Tests.** `disks/stalled_disk_gives_hosts_read_errors.py` and `ReadOfAStalledDiskIsNoIoError`.

**Cost.** None. The fix is in the shelf, so it needs upgraded shelves.
