# The failover client

## Problem

A host must turn a takeover into a pause that depends on none of its own timeouts. It must also never
let a write that it has given up on be applied after a later one.

## Decisions

These were chosen by argument, not by measurement. `tests/unit/client` covers each, except the
last, which `tests/interop/library_test.cc` covers.

| Question | Rejected | Chosen |
|---|---|---|
| When to resend | After a request timeout: it would set the length of the pause. | When a higher epoch is announced on a connection that is already open. |
| A write that timed out | A new session and a fence: two more round trips, and only for clients with a name. | Issue nothing until `first_unanswered` has passed it. The next write journals that, and the pool then refuses the old one. |
| A write refused with `kSessionExpired` | Always repeat it: an earlier transmission may have been applied and its record expired. | Repeat it only if it was sent once. |
| One controller refuses the secret | Fail: one misconfigured controller would fail its partner's hosts. | Fail if both refuse, or if one refuses a new client that cannot reach the other. |
| Window | One FIFO with 8 MiB: a log write would wait behind a whole imaging request. | 4 MiB for requests up to 64 KiB, and 4 MiB shared round-robin by larger ones. |
| Closing a named session | Close it on exit: a frozen predecessor whose own session has expired would be granted a new one. | Leave it to expire. |

## Cost

`pairstore bench --threads 1 --duration 3s --size 16M --queue-depth 64` completed 223,000, 241,000 and
248,000 4 KiB writes per CPU-second of its own process, which includes generating the data and
reading it back. The cluster was on tmpfs. The 32-core machine was shared, with a load average near 70.
