# A giveback came before udev had added the path

**Found** by CI: at a load average of 250, the iSCSI host of `test_giveback_waits_for_a_host_that_booted_during_the_repair` lost its last path. The logs were not kept.

**Cause.** Stopping the guest for 140 of every 160 ms repeated it; 40 of 60 and 80 of 100 ms did not. multipathd added the new path 90 s after the login, because it waited for udev.
The automatic giveback came when the [probe](../1053-probes-of-slow-hosts.md) timed out after 60 s, and left the host with only the standby.

**Fix.** For a host that checks its other path, the timeout is 5 minutes. udev allows one event 180 s, and the rest is for the scan and the two checks.
A host that has checked its path to the owner and never checks the other now delays a planned handover for 5 minutes instead of one. No timeout was rejected, because such a host would then prevent every giveback.

**Test.** `AHandoverWaitsAsLongAsUdevMayDelayTheScannedPath`. The guest's test now also waits for the guest's second path before it waits for the giveback.
