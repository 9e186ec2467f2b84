# A close with an unread write reply counted as idle

A model that had not written the code found it. A client of a shared volume closed without reading a write's reply, reconnected
and resent the write over another host's.

**Cause.** Only unanswered requests made a close an interruption.

**Fix.** A close is idle only if every write is confirmed. At the close, the socket tells whether its peer has read everything: `SIOCOUTQ` is 0,
and Linux has not reported `ECONNRESET`.

**Test.** `tests/reproducers/clients/unread_reply_at_close_admits_resent_write.py`.

**Cost.** A process that closes with any unread reply within a second of a write gets `EPERM` on a shared volume.
