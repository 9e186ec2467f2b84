# The comparison history forgot an unacknowledged command

**Found** by a model that had not written the code.

The retry of an applied COMPARE AND WRITE miscompared, because its entry was gone.

| Trigger | Cause | Fix, from feature level 6 |
|---|---|---|
| Another process of the host wrote the sector | That write counted as an acknowledgement, and a host had one entry for each offset | The entry is marked as superseded, and its digest is part of the key |
| `host rotate` | Entries have the credential's ID | The rotation moves them to the new ID |
| An NVMe disconnect of a host that also uses iSCSI (from reading the code) | It removed all entries of the host | They stay until the host has left over both protocols |

**Cost.** After a lost status, the host's next equal command waits 5 s and fails once with HARDWARE ERROR, even if it has written the sector in between.

**Left.** A superseded entry does not delay a move, because it may never be acknowledged. A retry that follows both the other process's write and a cutover can still miscompare.

**Tests.** `RetryAfterAnotherCommandOfItsHostIsNoMiscompare`, `RetryAfterACredentialRotationIsNoMiscompare`, `iscsi/second_process_makes_retry_miscompare.py` and
`iscsi/rotation_makes_retry_miscompare.py`. The third row has none.
