# Writes of an ended NBD connection landed late, and its reads stalled the others

A model that had not written the code found five cases. In three, a write of a connection that was closed or shut down landed over a newer acknowledged one, on a
gateway with 8 volumes. A paused client with unread replies and a pending `NBD_CMD_DISC` stalled every other connection. One client's close dropped
47 of 60 writes that another had sent before `NBD_CMD_DISC`.

**Cause.** Three mechanisms ordered connections: a counter in `Admission`, a poll of the connection's own socket, and an epoll set that only a
volume with several threads had. The first two missed a half-close and a close that the loop had not handled yet. The third also waited for reads.

**Fix.** [`ConnectionOrder`](../8100-one-order-for-nbd-connections.md) replaces all three. A resumption also cancels the writes of a connection
that has hung up, or whose `NBD_CMD_DISC` is unread. A close cancels the volume's reads only if no connection has requests to execute.

**Cost.** One more descriptor for each connection, and one for each export that has had one. With several connections, one `epoll_wait` under a mutex for each receive,
which replaces a `poll`. The throughput was not measured.

**Tests.** `ExportSocketsTest`, `ConnectionOrderTest`, and in `tests/reproducers/clients`: `queued_write_of_closed_connection_lands_late.py`,
`write_before_disconnect_follows_next_connection.py`, `write_before_unread_disconnect_lands_late.py`, `paused_reader_stalls_other_connections.py` and
`other_close_drops_writes_before_disconnect.py`.
