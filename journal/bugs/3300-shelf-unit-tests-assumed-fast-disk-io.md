# Shelf unit tests assumed fast disk I/O

`shelf_test` failed once under load, in `intercept_operation`. A model that had not written the tests repeated that on a slow loop device.
The product is unchanged, and so are the tests' timeouts and assertions.

| Tests in `disk_failure_test.cc` | Cause | Fix |
|---|---|---|
| `FailedLogMarkerEndsTheSessionUntilTheNextReserve` | The shelf writes the marker 100 ms after a log write starts. The test intercepted it only after that write's reply, so it missed the marker if the write took longer. | It intercepts as soon as the write has started. |
| The four with a `shelf_timeout` of 200 or 500 ms | The real I/O of their first reservation could exceed that timeout, and the shelf then closed the connection. | The shelf's clock is paused until the operation under test is intercepted. |
