# A retry undid another host's write

A model that had not written the code found it.

**Symptom.** On a shared volume, host 1 missed the reply to its write of A. Host 2 read A and wrote B, and the retry of host 1 restored A.

**Cause.** Neither NVMe nor iSCSI has a request ID that outlasts a path.

**Fix.** At feature level 4, each write of a stock host to a shared volume gets an entry like [a COMPARE AND
WRITE](1510-retried-compare-and-write.md). Once another host has overwritten a part of it, an equal write has no effect. It gets a final error
unless [further evidence](2250-equal-commands-were-taken-for-retries.md) arrives. No
node can tell a retry from a new, equal write whose predecessor completed just before a crash. Success without effect would lose the second, and
applying it repeats the first.

**Tests.** `nvme_retry_undoes_write_of_other_host.py` and `OnlyAnUnacknowledgedWriteIsRefusedAfterAnotherHostsWrite`.

**Cost.** Two more records, one more encryption and one HMAC for each such write. In the case above, the host gets an I/O error.
