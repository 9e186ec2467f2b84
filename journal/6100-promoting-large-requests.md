# Large requests beside thousands of small connections

## Problem

A connection's first large request needs the general share to be at most 144 MiB. With 2,400 hosts that each hold up to 68 KiB, it never is, so that request waited without a bound
([5102](5102-read-connections-and-login-storms.md#2400-native-hosts)). Every client sends one: its location query reserved 768 KiB.

## Options

A location query now reserves 8 KiB. That leaves large reads and writes, and the opening of a session.

| Option | Result, by reasoning |
|---|---|
| Rise by one tier for each 100 ms of the wait, as 5103 proposed | Hosts that have stopped reading rise too. Thousands of them would take the end of the share from the databases, until their eviction 3 s later. |
| A fixed overdraft of some MiB | Large requests get under a tenth of the throughput. Below 12 MiB, stalled holders of it are never evicted. |
| Promote in proportion to the bytes granted to small connections | One busy database promotes every stopped reader. |
| **Promote while the large connections hold under 72 MiB together** | Chosen. Stopped readers are large connections, so they prevent their own promotion. Active ones drain, because they get no grants. |

The existing tick of 250 ms sums the large connections, so a request costs nothing more. A promoted request waits in the order of arrival with the small ones, so its wait is at most a tick and one pass through that queue,
while large requests need less than 72 MiB.

Without the promotion, `ManyHostsTest` and `ThousandsOfSmallConnectionsDoNotStarveLargeRequests` fail.
