# A probe made `attach --device` fail

CI found it: `pairstore-device@nbd0` failed at a guest's boot with "nbd0 already in use", and started only at its restart.

**Cause.** The driver refuses to connect a device that any process has open. udev opens each device to probe it.

**Fix.** The gateway repeats the command for up to 30 s while nothing else has connected the device. The error then names the cause.

**Test.** `test_attach_waits_for_a_process_that_probes_the_device`.
