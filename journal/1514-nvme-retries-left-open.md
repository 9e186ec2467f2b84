# Two limits of NVMe retries that remain

A model that had not written the code showed both. Neither is fixed, and no design below was built.

## A write on an abandoned queue

`write_of_abandoned_nvme_queue_lands_late.py`: a host closes one I/O queue, retries on another at once, and TCP delivers the original later. Linux always abandons all queues.

| Design | Problem |
|---|---|
| Ping the queue, as `LateWriteGuard` does for iSCSI | NVMe/TCP has no message from the controller that a host must answer, except an R2T for data outside the capsule. |
| Drop a command that is followed by the FIN | The FIN can arrive a round trip later. |
| Fail a write once, with a retryable status, if another queue has applied an equal one since this queue was last used | The most promising. It needs a digest of every write, and once the history is full, it fails the first write of each idle queue. |
| Accept no data in the capsule | Every small write costs a further round trip, and a write must wait for the open transfers of other queues. |

## A retry after another host's write

`nvme_retry_undoes_write_of_other_host.py` needs `--allow-duplicate-writes`. The survivor cannot tell the retry from a new, equal write whose predecessor was completed.
It would have to hold other hosts' writes to every range whose completion is unconfirmed, until the first host has retried or is fenced. That needs those ranges in the journal,
and NVMe confirms a completion only by the reuse of its command ID.
