# `nbd-client -d` left a request queued

**Found** by CI: `umount` hung in `test_mounted_device_is_not_resumed_on_other_contents`. `ext4lazyinit` waited for a block bitmap after a failed read-ahead.

**Cause.** A race in Linux 6.1. A disconnect fails the waiting requests, and quiesces and resumes the queue. A request that is submitted just as the queue resumes is inserted, and nothing runs the queue.
ext4 submits one at that moment, because it repeats the failed read-ahead. No gateway runs at the time.

| Attempt | Result |
|---|---|
| The test's steps, with 3 or 5.5 s between the gateway's death and the disconnect | 28 runs did not hang. |
| Six processes that read the device in a loop, while another repeats the disconnect | 6 requests stayed queued in 4,228 disconnects, each in `hctx0/cpu1/default_rq_list` with `state=idle`. The next disconnect completed it. |

The hang of CI left no such listing, so that it was this race is an inference from its stack.

**Fix.** The documented procedure and the test disconnect twice. The second disconnect runs the queue, and finds the file system's requests already failed. The test passed 30 runs at a load average of 70 to 130.
