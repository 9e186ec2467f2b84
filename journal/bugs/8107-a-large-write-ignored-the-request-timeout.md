# A large write ignored `request_timeout`

A model that had not written the code found it. A write of 100 MiB to a volume with a limit of 10 MiB/s took 10 s and succeeded, with a timeout of 3 s.

**Cause.** `VolumeClient` submits the parts in turn, and each got a new deadline.

**Fix.** All parts have the deadline of the write. **Cost.** None.

**Tests.** `RequestTimeoutCoversAllPartsOfAWrite`, and `clients/large_write_ignores_request_timeout.py`.
