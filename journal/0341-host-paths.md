# Never take a host's last path

Each controller used to count its connections, and a handover was vetoed only if the partner's count
was 0. A manager is always connected, so the veto never applied, and neither did the rule that moves a
pool which no host reaches. A Linux host that had booted while A was down hung for good after the
automatic giveback.

## Matching a host's two paths

| Option | Verdict |
|---|---|
| By principal | All holders of the cluster file would be one host, together with the manager. |
| A new identity message from the client | Gateways of 0.1.0 would be invisible. |
| By credential and client ID | Chosen. Native clients already put their client ID in the keepalives to both controllers. NVMe has one association per host and controller, so its credential suffices. |

Whether a client is a host is decided from the pool's state: it has a mapping, is a writer, or has
accessed a named volume. A manager's moves access only hidden volumes.

The partner's list travels in every heartbeat as serialized bytes, about 30 per path. It is encoded and
parsed only when it changes, so that `publish_status()` stays cheap during a takeover.

## Timing

- The partner learns a client ID from the next keepalive, up to 0.5 s after a session opens or a
  controller restarts. An operator's handover therefore waits up to `detection.host_timeout` before it
  reports a veto.
- For the same reason, a missing path does not restart `giveback.stable_period`. Hosts that come and
  go would otherwise postpone giveback for ever.
- An NVMe host without any path may be between two reconnect attempts. It vetoes for 15 s. A longer
  veto would let a host that has lost power block maintenance.

## Moving the pool for one host

The old rule moved a pool only if no host reached the owner. Now that the owner knows every host, it
also moves the pool when one NVMe host has reached only the partner for 15 s and nobody loses a path.
This cannot oscillate, because the move back is vetoed by the same host.

## Left out

No option overrode the veto at first. [0400](0400-review-of-host-paths.md) adds one.
