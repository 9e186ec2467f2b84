# Host data was taken for record headers

A model that had not written the code found it. In an unencrypted pool, a host had stored 64-byte rows of small integers. After the owner died beside a stale mirror,
the partner reported a damaged disk log, and left the pool offline.

**Cause.** The search for later records accepted any 64 bytes with a plausible LSN, epoch and type. Rows of the previous lap had those.

**Fix.** A header counts only if it links to the chain's head, or if its record matches its checksum. A write's checksum covers a payload that may be torn, so its
header counts if the length, offset, volume, allocation and algorithm are all consistent. No format has changed.

**Tests.** `LogTailTest.HostDataOfAnEarlierLapIsNoLaterRecord` and the reproducer `host_data_blocks_stale_mirror_takeover.py`.

**Not fixed.** A host that stores real record headers with the pool's epoch and next LSNs, such as a copy of another pool's journal, can still make recovery wait. Excluding that needs a
secret in each header, which has no room for one.
