# A block device whose I/O only ever waits

## Problem

PostgreSQL panics on a failed sync, and ext4 aborts its journal. Linux's NBD driver fails requests when
its connection closes, and in most configurations also when they are slow.

## What the driver does

From `nbd_xmit_timeout` and `wait_for_reconnect` in `drivers/block/nbd.c`:

| Configuration | When a request's timer expires |
|---|---|
| `NBD_ATTR_TIMEOUT`, or several connections | It closes the connection and queues the request again. |
| One connection and no timeout | It logs a line, and resends the request only if the connection has been replaced. |

So the device has one connection, no timeout, and a dead connection timeout of 100 years. The timer is
the only thing that resends, so its default would make a gateway restart cost 30 s. `attach` sets it to
3 s through `queue/io_timeout`, which does not turn the driver's timeout on. The price is a kernel log
line per request every 3 s of an outage.

## Decisions

These were chosen by argument. `tests/databases/test_block_devices.py` covers them on Linux 6.1 and 6.12.

| Question | Rejected | Chosen |
|---|---|---|
| SIGTERM under a mount | Disconnect: a restart for an upgrade would fail the file system. | Exit and leave the device waiting. |
| Is the device in use? | `open(O_EXCL)`: it misses a database on the raw device, and races with `mount`. | Set `DISCONNECT_ON_CLOSE` and close the device, so the kernel decides. The next gateway clears the flag. |
| The kernel's socket | A socket pair without a handshake: it needs a separate lock and session name. | Connect to the gateway's own socket, `/run/pairstore-nbdN.sock`, which supplies both. |
| Reconnect once, at start | `NBD_CMD_RECONFIGURE` reports success and drops the socket if no connection is dead yet. | Also reconnect on each `NBD_CMD_LINK_DEAD`. |
| The backend identifier | Pool and volume ID: they change when a volume moves. | The volume's name. A deleted and recreated volume goes unnoticed. |

## A bug found on the way

A stopping gateway removed its socket first and then waited for its requests. A successor could start in
that interval and fence it, and the client would get `EIO` instead of a closed connection. The socket now
outlives the connections.
