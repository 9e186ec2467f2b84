# Review of host paths

## Planned operations had become slower

The partner learned a client ID only from the next periodic keepalive, and the owner waited for that.
A client now sends a keepalive as soon as it has both a connection and a session. Median duration of
the command in a local cluster with one gateway, from six trials on a busy machine:

| Command | 0.1.0 | Periodic keepalives only | Now |
|---|---|---|---|
| `takeover`, 0.12 s after `attach` | 0.03 s | 0.55 s | 0.06 s |
| `giveback`, right after the controller starts | 0.13 s | 0.45 s | 0.28 s |

The remaining delay is the purpose of the check: 0.1.0 gave the pool back before the gateway had
reconnected. A frozen gateway delays a giveback by `detection.host_timeout`.

## Hosts that were missed

A read-only gateway with the cluster file has no mapping and no claim, so it did not count until its
first read. Only gateways, the library and `bench` give their sessions an origin, so that now decides.

An NVMe host that had reached only the partner had no session, and its volume could move away.

| Option | Verdict |
|---|---|
| Check the path table when a move starts | The table is lost in a restart, and the check at the cutover runs in the journal's replay. |
| A new journal command that pins a host | A second way to do what a session already does. |
| The owner opens and closes a session for the host | Chosen. A departure already worked that way. |

Such a host also disconnects where the owner cannot see it, so heartbeats now list the orderly
disconnects of the last 15 s.

## Overriding the veto

A forgotten gateway with the cluster file and one path cannot be unmapped, and would block every
planned operation. `--ignore-host-paths` covers one command. It does not stop the pool from following a
stalled host afterwards, because that rule is what ends the stall.
