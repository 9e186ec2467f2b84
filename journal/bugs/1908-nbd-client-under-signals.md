# A device of `nbd-client` kept its I/O scheduler

A model that had not written the code found it. The driver bug of [1300](1300-device-reads-under-signals.md) also applies to `nbd-client`.

**Cause.** The gateway configures neither that device nor its socket.

**Fix.** The package has a udev rule that selects the scheduler `none` for every NBD device.

**Test.** `tests/reproducers/clients/nbd_client_returns_wrong_data_under_signals.py`. With `--no-rules` it did not end within 150 s, so it has not shown wrong data yet.

**Cost.** The rule also applies to NBD devices of other servers. A host without the package or udev is still exposed.
