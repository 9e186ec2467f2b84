# A connection's backlog failed a new write

A model that had not written the code found it. A client with over 16 MiB of reads in flight on one gateway zeroed a block through a second
gateway, and later through the first. Without any fault or retry, that request got `EIO`.

**Cause.** While a connection waited for admission, the [retry filter](1310-write-retried-on-second-gateway.md) assumed that its next 16 to 32 MiB of requests
had been sent already, even if the socket was empty. The new write thus seemed older than the equal one on the other gateway.

**Fix.** Every 100 ms, a waiting connection whose socket is empty records how many bytes its client has sent. A request that begins
beyond that count was sent later.

**Left.** The earlier assumption stays where the count is unknown: with any request in the socket, which may be full, behind a proxy, and with
`threads.mode=always`. This is the case of a [paused gateway](2701-paused-gateway-fails-new-write.md).

**Test.** `backlog_fails_new_write_of_second_gateway.py` in `tests/reproducers/admitted`, and `input_time_tracker_test.cc`.
`backlog_hides_retried_write.py` checks that a real original in the backlog is still refused.

**Cost.** Ten `ioctl()` calls per second for a waiting connection.
