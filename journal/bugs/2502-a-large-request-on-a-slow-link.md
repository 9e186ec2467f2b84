# A large request never completed on a slow link

A model that had not written the code found it. At 800 kbit/s, a read of 256 KiB was started again every 2 s.

**Cause.** Only a whole frame counted as activity, in the client, the relay and the owner.

**Fix.** Part of a frame counts. The owner answers unprompted while a host's keepalives queue behind a large write.

**Test.** `tests/reproducers/clients/slow_link_never_completes_large_read.py`, for a read and a write.

**Cost.** None. A write that takes longer than `detection.host_timeout` to reach a relay is still started again.
