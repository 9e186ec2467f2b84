# Late writes of a gateway

## Problem

A gateway fenced only its predecessor on the same socket path, by its instance name. With a host file,
a killed gateway's delayed write overwrote what the next gateway on another socket or device had
written. The same held between the hosts of a shared volume, and with the cluster file whenever the
second gateway had started before the first one died.

## Options

| Option | Result |
|---|---|
| One instance name per host and volume | A second gateway of a host would fence the first, which is a supported use. |
| Fence the gateways whose sockets are dead | Covers one machine and one mount namespace, and only the moment of the start. |
| Named sessions are suspended by an attach, as in entry 0361 | Chosen. It needs no knowledge of who is dead, and pools of f8caeae already support it. |

## When a client attaches

A suspension helps only if the successor attaches after the old write was sent, and only if the pool
knows that the old session writes the volume. Both led to further attaches:

- Before the first write of each NBD connection, because a standby gateway has attached long before
  the client moves to it. It costs that write one round trip, and the volume's other sessions two.
  An attach at the handshake was rejected: after `volume unshare`, a reader would take the claim.
- Before the first write of a session that follows an expiry or a move. The pool selected such
  sessions by their writer's name, but another process's orderly exit can release that name.

## A gateway that still runs

A gateway that was only cut off answers the suspension and would send the old write again, although
its client has disconnected and moved on. Cancelled requests are therefore no longer reissued.

A client that keeps connections to two gateways and retries a write on the second, as dm-multipath
does, gives neither a signal. That is not covered.

## After both sessions have expired

The only evidence against a replaced process was its successor's session. A process that was paused
until that had expired got a new session and wrote. Keeping named sessions for good would fill
`session.max_count`, at which a new host is refused. The pool keeps 32 bytes for each ended name
instead. The owner checks them before it journals the new session, so no replay changes.
