# Open: the record of a b565d36 gateway refuses the only writer of a shared volume

Found by a model that had not written the code. The pair is at feature level 4, and another host attaches and detaches while a client is connected to a b565d36 gateway. After that gateway's restart or upgrade, the client gets `EPERM` for writes.

Cause: the pool now counts shared writers, and the earlier gateway never refreshes its record.

Not fixed: ignoring the upper half of `writer_change_count` for such a record would admit the client. But the record does not say whether a write was unanswered, so a resent write could again undo the other host's.

Avoid it by upgrading the gateways of shared volumes before the pair. Otherwise restart the refused process.

The same holds if the other host stays attached. A client that has read all replies, and one that discarded a reply when its send failed, leave the same record and send the same bytes, so only the refusal is safe. Admitting it if the other host has never *written* would need a new record on the pool's write path, was not tried, and would not help a volume that both hosts use.

Scripts: `gateway_upgrade_refuses_only_writer.py` and `upgrade_fails_writers_of_shared_volume.py` in `tests/reproducers/clients`.
