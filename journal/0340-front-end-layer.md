# One front-end layer

In 0.1.0 the native and the NVMe front end each had their own flow control account, refusal audit and
host count. A class in the controller joined them by splitting the connection IDs at 2^63, and NVMe
held a pointer to `PoolState`. A third protocol would have repeated all of it, and no front end could
have moved to another thread.

## Options

| Option | Verdict |
|---|---|
| A base class for front ends | Shares the code, but each front end still holds `PoolServer*` and `PoolState*`. |
| A message queue between front ends and the pool | The final design for several threads. On one thread it adds a copy and an allocation to every write, for nothing. |
| An abstract port with channels, implemented by a router on the pool's thread | Chosen. |

Only values cross `PoolPort`: a `HostRequest`, a `RequestPayload`, a list of `HostPath`, and a
`shared_ptr` to an immutable `AccessView`. A payload borrows the socket's buffer, and is copied only if
its request must wait. A write that is admitted at once has two more virtual calls than before, and
its reply finds the channel in a hash map instead of a `std::map`. A later implementation of the port
can forward the same values between threads.

The view is built on demand, when the pool's metadata version has changed. That costs time in
proportion to the mappings, as the per-association namespace lists did before.

Flow control's total of 256 MiB now covers all protocols together. It used to be per protocol.

## A mistake found on the way

The NVMe target reported its hosts as relayed, so that the handover policy would move the pool to them.
`status` therefore showed a `relay_count` for healthy NVMe hosts.
