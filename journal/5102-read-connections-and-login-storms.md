# Read connections, and storms of logins

## Several connections in the native client

One connection has one thread of the controller, and changes are bound to one connection. So `ReadConnections` opens up to three more, for reads only.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When | One for each 30,000 reads/s | By the number of outstanding reads. Every client of a stalled pool would open them at once. By rate, a pool at 800,000 reads/s has at most 26, so they need no slots of their own. |
| Which read goes where | By 16 MiB ranges | In turns. Each thread recognizes its own sequential readers, and would see none. |
| A failure | All close, and their reads are resent on the first connection. | Reconnecting each, with the backoff, relay and credential rules of a path. |

One client thread at depth 256 read 163,000 and 171,000 blocks of 8 KiB per second with them, and 107,000 and 110,000 without (Zen 3, deployed, two alternating runs of 1 s).

They did not help the NBD gateway: 148,000 requests/s against 159,000, in one run each. Its four threads have a session each already, and were 70% busy. In a profile, each of fio's four jobs took 85% as much CPU as
the gateway thread that served it, so more needs more NBD connections and a cheaper client. The gateway's own code has 17% of its time, copies 10% and TLS 8%. The rest is in the kernel.

## Storms

### iSCSI and NVMe/TCP

`bench/login_storm.py` with 2,400 hosts of one pool, on a quiet Zen 3 machine, one run. Its Python initiators share the machine.

| | Half had read, s | The last, s | A database beside them: p99; longest pause, ms |
|---|---|---|---|
| iSCSI with CHAP | 1.3 | 1.6 | 156; 155 |
| NVMe/TCP with DH-HMAC-CHAP and two I/O queues | 3.2 | 3.6 | 642; 284 |

No login failed. The NVMe storm starts while the iSCSI sessions close. Authentication threads had 59% of the controller's samples in it.

A profile found two costs that grew with the square of the hosts. Each stock session's fence tested the identity of every earlier session, which took about 15% of the loop in the iSCSI storm, and also follows each takeover. It now skips that unless it is a gateway's.
By reading, each native connection rebuilt the set of all credentials, which it now does only after a change. `find_host_by_iqn` and the session table's scans remain.

### 2,400 native hosts

After a stall of 3 s, the last host was still served 2.4 to 5.9 s later, where the aim is 2.5. Three guesses were wrong:

| Guess | Measurement on Zen 3, in s |
|---|---|
| Clients waste their time on a key share for each attempt on the dead partner. | 5.1 with it, and 5.8 once a handshake starts only after the connect. That stays, because it is less work. |
| The load's four threads are too few. | 3.4, 5.7 and 2.8 with twelve. |
| A host whose flow is empty bypasses the `FairQueue` without a bound, and its volume's other hosts pay for it. | 3.7 and 5.9 without a bound, and 2.4 and 3.8 with one, but the same long waits in both. The code does allow it, but the bound is not kept. |

The timeline showed that **some requests wait for 5 s and more without any stall**, at a mean of 0.5. `ss` showed 100 to 330 connections whose input the controller did not read for seconds, while it sent them keepalives.

**The cause is the memory budget.** Every 5 s a client checks its volume's location with a `kMoveQuery`, which reserves 768 KiB for the largest possible reply. A connection's first request of that size is granted only while the share has at most 144 MiB.
With 2,400 hosts that each keep 16 writes of 8 KiB in flight, the grants of the next tier hold it near 168 MiB. So the query waits until the load falls by chance, and so does everything behind it on its connection. Nothing bounds that wait.

A probe that capped every reservation at 17 KiB confirmed it, in one run each on a loaded Zen 5 machine: no such connection instead of 268, and a longest request of 2.5 s during the start and 1.3 s afterwards, instead of 6.8. The probe is no fix, because it breaks the budget.
[5103](5103-front-ends-what-remains.md) has the next steps.
