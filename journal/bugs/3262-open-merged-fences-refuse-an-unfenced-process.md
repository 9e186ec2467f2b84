# Open: merged fences refuse a process that was never fenced

A model that had not written the code found it. A library process was paused until its session had expired. After 34 fences of other machines of its host had been
lifted on a volume, the pool refused to open that volume for it.

**Cause.** The [merged fence](../0881-a-merge-spares-the-newest-fences.md) covers every earlier client of the host that has no session.

**Not fixed.** An exact answer needs an unbounded table of fences or of expired sessions.

**Test.** `tests/reproducers/clients/merged_fences_refuse_unfenced_process.py`, which is expected to fail.
