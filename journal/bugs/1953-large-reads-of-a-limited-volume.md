# Large reads of a limited volume stalled its neighbours

A model that had not written the code found it.

**Symptom.** With 48 reads of 4 MiB outstanding, other hosts' writes stalled for 3 s at a time, and the reader lost its session.

**Cause.** Each read allocated its buffer at once, outside the limit of its connection.

**Fix.** Such a read waits for a [`BufferLease`](1952-r2t-writes-deadlocked-the-budget.md), of which a session has 8 MiB for each volume. Its other
volumes and its pings do not wait.

**Tests.** `large_reads_of_limited_volume_stall_neighbour.py`.

**Cost.** At most two reads of 4 MiB run at once for each session and volume.
