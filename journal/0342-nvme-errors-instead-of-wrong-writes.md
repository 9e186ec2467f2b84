# NVMe: errors instead of wrong writes

## After an accepted data loss

A gateway compares the data generation and fails. An NVMe host reconnects by itself, and its Connect
command is the same as that of a host whose operator has checked the data.

| Option | Verdict |
|---|---|
| Change the namespace UUID | Linux resends its queued writes before it scans the namespaces again. Device paths would change too. |
| Make the namespace inactive | With multipath, Linux queues I/O while the dead controller's path is reconnecting, so the host would hang instead of failing. |
| Accept `nvme disconnect` as consent | A controller cannot tell whether the file system is still mounted through the other path. |
| Refuse I/O until the operator maps the volume again | Chosen. The mark is part of the mapping, so it survives takeovers, and it needs nothing that the rollback may have lost. |

Every mapping is marked, not only those of hosts with a session, since the session may be among the
lost records. A loss that was accepted under 0.1.0 marks nothing at the upgrade.

## Duplicate writes on shared volumes

Nothing in NVMe identifies a retry, and comparing payloads would drop a legitimate second write of the
same bytes. So the combination is refused unless the mapping has `--allow-duplicate-writes`. The
commands that would create it fail, and the pool checks each write too, because a host's NQN can change
while a pool is offline.

Mappings of 0.1.0 that already have the combination get the option at the upgrade. The alternative was
write errors in a running cluster file system, which its operator could not have prevented: 0.1.0 has
no way to set the option beforehand. [0560](0560-upgrade-decisions.md) reverses this.

## Stored names

The subsystem NQN is formed from `target_uuid` in the mailbox record. The pool's metadata would have
been simpler, but a controller with a stale mirror still answers discovery, and `nvme list` must work
while a pool is offline. The first value is the one that 0.1.0 derived from the cluster secret, for new
pools too, so there is one rule.
