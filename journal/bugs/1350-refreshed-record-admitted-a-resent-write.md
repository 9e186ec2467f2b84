# A refreshed record admitted a resent write

Found by a model that had not written the code. A paused QEMU had not read the reply to an applied write. Another host overwrote the block and left. After a gateway restart, QEMU resent the write and undid that host's.

Cause: a gateway that was the only writer refreshed the record of every connected client, also of one that could still resend an earlier write.

Fix: a record takes a new state only once its client has read the replies to all writes that were submitted before that state was queried (`WriteReplyTracker`).
`SIOCOUTQ` bounds what the client has not read. Later writes do not delay this, so a busy client's record advances too. A device's record follows the same rule, which no test shows.

Tests: `tests/reproducers/clients/refreshed_record_admits_resent_write.py` and `WriteReplyTrackerTest`.

Cost: one `ioctl` per second for each connection of a volume that has a writable one, and up to 50 while replies are unread.
