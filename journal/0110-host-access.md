# Host access

## Problem

Every client held the cluster secret, so any host could read every volume, run any command, or act as
a controller. Rights must hold with the manager down and across a takeover.

## Authentication

| Option | Result |
|---|---|
| A client certificate for each host | Needs TLS on loopback too, a revocation list, and a second mechanism for NVMe. |
| Random secrets stored in the pools | A controller that is not in sync cannot authenticate a host that it must relay. Secrets reach the disks. |
| HMAC(cluster secret, name, credential ID) | Chosen. Any node authenticates without state, and etcd and the pools hold no secret. |

A revoked credential still completes the handshake. The pool then refuses its sessions and queries.

## Authorization

Rights are journal records, and a request is checked where it leaves the last queue. A revocation and
a write are thus ordered by the journal, however long the write was delayed.

## The writer claim

- A claim per session would have broken several gateways of one host. It is per host, with the set of
  its sessions.
- Releasing it when a session expires would turn a timeout into a safety decision. Only an orderly
  detach or an explicit fence releases it.
- Fencing the holder's sessions is not enough: the client opens a new session after an expiry, and it
  would lose its other volumes too. A fence is per volume and names the highest client ID issued so
  far. A client reports the ID of its first session in each later one.
- An NVMe host reconnects and retries by itself, so a fence also covers new sessions until the host
  attaches explicitly or an operator gives it the claim.
- The gateway must listen before it fences its predecessor, but must hold the claim before it serves
  a read. It takes the claim in a temporary session first.

Client IDs belong to one pool, so a move keeps only the host-level part of a fence, and the source
refuses the redirect to the clients that it has fenced. That missed a fence set in the destination
before a client followed: its new session had a higher ID than the fence, and it wrote again. A
follower now asks the destination first, which refuses it if it has fenced the host from that volume.
Giving the follower's session an older ID was rejected, because its other volumes share that session.

## Cost

All checks of one write, in a loop over 100 hosts and volumes, took 56 ns of CPU time in the best run
and up to 136 ns in others, on a shared machine with a load average above its core count. The guess
that the session table's `std::map` dominated was wrong: with a hash index the range was 58 to 120 ns,
so the index was dropped. The profile is spread over about ten lookups.

## A race in a test

The test of a frozen host failed once, because its delayed write succeeded. SIGSTOP stops a process's
threads asynchronously, and the write was applied before the forced attach: a read right after the
attach saw it in 3 of 16 runs. With `waitid(WSTOPPED)` and that read as a further assertion, 16 of 16
runs passed.
