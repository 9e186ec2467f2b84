# Three regressions of the gateway's and the library's fixes

**Found** by a model that had not written the fixes [8100](8100-writes-of-an-ended-nbd-connection-landed-late.md) and 8102, before any release had them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A write and `NBD_CMD_DISC` on a new connection landed over a later write, in up to 7% of the attempts on busy CPUs | The handshake's last reply was sent before the connection had joined its export's order | It joins first | `clients/write_of_new_connection_lands_late.py`, which depends on timing and so is not in CI |
| After a failover within 100 ms, a closed connection's unread write was applied | Only the end of the input cancelled it | A receive drops the writes of a connection that has hung up without `NBD_CMD_DISC`. It reuses the siblings' `epoll_wait`. | `UnreadWriteOfAClosedConnectionIsDropped`, `clients/closed_write_follows_fast_failover.py` |
| A fenced library process wrote a volume after its deletion and undeletion | A deleted volume keeps no client IDs, and the library now replaced its client of the former volume ID | It replaces only a client that never attached | `clients/fenced_process_writes_undeleted_volume.py` |

**Cost.** One more mutex acquisition for each receive of a connection with siblings, not measured. A process that has written a volume must restart to write it after an undeletion, as in 0.2.0.
