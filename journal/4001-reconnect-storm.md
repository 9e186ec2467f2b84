# The reconnect storm

## Problem

After a stall of 3 s, some of 500 TLS hosts of a saturated survivor were locked out until the load ended, and so were the resync and `status`. The handshake
thread did one step for each iteration of the pool's loop: 790 handshakes/s when idle, and 20 to 36 under load. Hosts time out after 2 s and queue again.
NVMe's DH-HMAC-CHAP had the same form, with eight jobs for each iteration. iSCSI's CHAP is one hash on the loop, and has no such queue.

## Decision

- An acceptor thread runs the native listeners and the protocol handshake. The loop sees only authenticated connections, all waiting ones in one iteration.
- `JobPool` threads take public-key operations from a shared queue, without returning to the loop between two.
- Each listener has its own queue, and the queues take turns. So the partner waits for one handshake of a host at most.
- A connection's first TLS step is taken newest first. In the order of arrival, a queue longer than the host timeout serves only clients that are about to give up. Operators
  share the hosts' port and cannot be recognized before their handshake, but as the newest they go first.

Handshakes do not run on the front-end threads, although that was the plan: one takes about 1 ms, which is half of the latency target of every connection on that thread.


## Measurements

`bench/many_hosts.py` on Zen 3, one run each, in seconds after a stall of 3 s. The aim is 2 s more than a full queue takes.

| Server CPUs | Hosts | A full queue | The last host | `status` |
|---|---|---|---|---|
| 4 | 500 | 0.23 | 0.79 | 0.09 |
| 32 | 500 | 0.11 | 0.46 | 0.10 |
| 6 | 2,400 | 1.09; 0.89 | **5.8; 4.1** | 0.22; 0.25 |
| 32 | 2,400 | 0.58 | **5.3** | 0.14 |

No host is locked out. The first acceptor released a connection before its last handshake frame was sent, so that frame still waited for the loop.

## Unfinished

2,400 hosts miss the aim by 1.2 to 2.8 s. More server CPUs do not help, which points at the load: its four threads do the client's side of every handshake, and start a TLS session for
each attempt on the dead partner. Profile it, and repeat with more threads. Neither a resync during the storm nor a storm of NVMe or iSCSI logins has been measured.
