# The default export

## Problem

The reconnect guard looked up a process's earlier connection by the name of the volume that it had
just selected. QEMU on the default export selects whichever volume the socket has, so after a restart
with another volume the guard found nothing, and QEMU's held write changed that volume.

## Options

| Option | Result |
|---|---|
| Remove the default export | Breaks `nbd-client` and URIs without a name. |
| Refuse a process that had any other volume on the socket | Refuses a QEMU that adds a disk, and admits one that has both volumes. |
| Record the name that the client asked for, and answer with `EIO` | Safe, but the guest sees errors for an operator's mistake. |
| Record that name, and refuse the handshake | Chosen. QEMU keeps its requests until its volume is back, as with a named export. |

## Other ways to lose the record

- It was written after the handshake's last reply, and not at all if the gateway was stopping. The
  guard now runs before that reply.
- A process had one record for all its connections. QEMU reconnects each disk only when it is used,
  so one disk's orderly disconnect removed the protection of another. Connections are now counted.
- A connection that its client closed with unanswered requests, or that ended with a protocol error,
  was taken for an orderly disconnect. An idle close without `NBD_CMD_DISC` still is, because libnbd
  programs end that way and may use the socket for another volume afterwards.

A file of version 1 does not say which name was used, so each of its records counts for both.
