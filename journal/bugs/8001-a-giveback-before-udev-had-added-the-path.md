# A giveback came before udev had added the path

**Found** by CI: at a load average of 250, the iSCSI host of `test_giveback_waits_for_a_host_that_booted_during_the_repair` lost its last path. The logs were not kept.

**Cause.** Stopping the guest for 140 of every 160 ms repeated it; 40 of 60 and 80 of 100 ms did not. multipathd added the new path 90 s after the login, because it waited for udev.
The automatic giveback came when the [probe](../1053-probes-of-slow-hosts.md) timed out after 60 s, and left the host with only the standby.

**Fix.** For a host that checks its other path, the timeout is 5 minutes. udev allows one event 180 s, and the rest is for the scan and the two checks.
A host that has checked its path to the owner and never checks the other now delays a planned handover for 5 minutes instead of one. No timeout was rejected, because such a host would then prevent every giveback.

**A second cause** showed in one of two runs of that slow guest with the first fix. The giveback came 7 s after the login, before the scan's READ CAPACITY, and writes paused for 103 s.
Linux repeats TEST UNIT READY on a standby while it scans. On the slow guest those commands were evidently over 500 ms apart, so they counted as two checks, and READ CAPACITY came after the 500 ms in which it would have revoked them.
If a session's first command to a LUN is INQUIRY, the probe now ends 5 s after the second check. That delays a handover after a new login by 4.5 s.

**Open.** The probe of a move's destination keeps the 500 ms. No test has shown a failure there.

**Tests.** `AHandoverWaitsAsLongAsUdevMayDelayTheScannedPath` and `TheRetriesOfASlowScanAreNoChecks`. The guest's test now also waits for the guest's second path before it waits for the giveback.
With both fixes it passed 30 runs on a loaded machine, and 2 of 2 with the slow guest.
