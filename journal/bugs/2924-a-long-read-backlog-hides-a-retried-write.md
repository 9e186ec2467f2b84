# A long backlog of reads hides a retried write

A model that had not written the code found it. A write-zeroes request waited behind 72 reads of 1 MiB. The client retried it on a second
gateway and wrote data there. The original then undid the data. b565d36 has it too.

**Cause.** `InputTimeTracker` assumes that a waiting connection's buffers hold less than 16 MiB of requests, but counts their memory, and a
read of 1 MiB has 28 bytes in the socket. So `advance_time()` moved the earliest send time past the retry, although a
[sample](2702-backlog-failed-a-new-write.md) showed that the request had been sent before it.

**Fix.** The estimate counts the bytes of the stream.

**Test.** `tests/reproducers/clients/long_read_backlog_hides_retried_write.py`. The 48 reads of
`backlog_hides_retried_write.py` are at the threshold, so it showed the bug in about one run of five.
