# A small send buffer hides a retried write

A model that had not written the code found it. A client with an `SO_SNDBUF` of 32 KiB had a write-zeroes request waiting behind a socket full of
reads. It retried the request on a second gateway and wrote data there. The original then undid the data. 1543eede caused it.

**Cause.** A waiting connection [assumes](2702-backlog-failed-a-new-write.md) that a socket with less than 4 KiB has space. The kernel charges each
send its overhead, so this socket was full with less. The original counted as sent after its retry.

**Fix.** A waiting connection takes a sample only if its socket is empty.

**Cost.** A new write behind a few unread requests can get `EIO` if an equal one was applied on another gateway.

**Test.** `tests/reproducers/clients/small_send_buffer_hides_retried_write.py`.
