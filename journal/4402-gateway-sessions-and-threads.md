# The gateway's sessions and threads

## An idle gateway's cost grew with its volumes

Each volume had a named session, so that a restart fenced it, with two connections and their keepalives. The reconnect guard also polled each volume every second.

| Option | Result |
|---|---|
| Slower keepalives for an idle session | The pool takes silence for a dead writer or a lost path. |
| One session for each pool | A request that waits, as for an absent disk, fills the session's window and stalls every volume. |
| At most 16 sessions for each pool | Chosen. Only a gateway with more volumes shares any. |

A shared session has no name. The gateway's first attach of a volume fences its writer's older sessions instead (`GatewayStart.fences_predecessor`), so a fenced predecessor gets `EPERM` and not `EIO`.
A pool below feature level 5 cannot do that, and keeps one named session for each volume. The checks for a moved volume are aligned in time, so they form one batch.

CPU time of the gateway, in percent of a core over 10 s, with one idle connection for each volume. One run each, on a machine that other jobs overloaded.

| Volumes | 6cec25df | Now |
|---|---|---|
| 1 | 0.16 | 0.06 |
| 16 | 0.80 | 0.29 |
| 500 | 12.4 | 0.93 |

## One volume had one thread

Two earlier attempts kept one loop for each volume, because rule 2 needs a [barrier between threads](0131-gateway-threads.md). [I/O threads](1051-gateway-io-threads.md) added a hand-off to each request, and are removed from the gateway.

The barrier needs no message. All sockets of an export are in one epoll set that reports only hang-ups. After each receive, a thread polls that set, and admits nothing while a closed
sibling has unfinished requests. The client closed before it sent the retry, so the poll sees it, however long the sibling's thread is stalled.

| Trap | Answer |
|---|---|
| Two half-closed connections wait for each other | The newer one waits. |
| A session that is opened later escapes an earlier fence | A further thread is used only if the first thread's session can still attach after the new one has. |
| Each connection's attach suspends the other threads' sessions, which cancels writes that precede an `NBD_CMD_DISC` | A running gateway's attach spares its own sessions. |
| Four sessions for every gateway would quadruple its idle cost | A thread starts only for a further connection. |

With the poll disabled, `test_delayed_original_does_not_follow_its_resend` fails in every case with a closed connection.

fio with 4 jobs at depth 32 and 4 KiB, on one volume in tmpfs, without sync or TLS. Two alternating runs of 3 s. **The load average was over 80 on 32 cores, so only the CPU columns mean much.**

| | Thousand requests/s | Gateway's CPU per request (µs) | Of its busiest thread (µs) |
|---|---|---|---|
| Reads, 6cec25df's gateway | 58, 62 | 8.3, 7.9 | 7.4, 6.8 |
| Reads, now | 214, 114 | 10.6, 6.2 | 2.7, 1.7 |
| Writes, 6cec25df's gateway | 74, 64 | 9.6, 7.6 | 8.6, 6.9 |
| Writes, now | 137, 87 | 13.4, 6.4 | 3.5, 1.8 |

By its busiest thread, the gateway now allows over 280,000 requests/s on four connections. The target of 200,000 has not been measured on a quiet machine: run `bench/run.py nbd-loads`.
A single connection still has one thread.

## Left

- Idle cost still rises by about 0.13% of a core for each 100 volumes, because two clients ask for each volume's location every 5 s. A counter of committed moves in a pool's reply would make that one query for each pool.
- Writes at depth 1 over 225 volumes were 1.6 times slower than to one, in one run on the overloaded machine. Eight threads then take turns waking up.
- A further thread never ends, and the gateway's metrics omit it.
- A single connection has one thread. Spreading its requests would need the same barrier for each reply.
