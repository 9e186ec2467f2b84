# A partner without shelves was found slow

**Found** by one failure of `test_networks_fail_one_after_another` on an overloaded machine. After the partition had ended, `giveback` was refused, because the disk log still replaced the mirror.

**Cause.** The speed comparison ran three rounds while the partner was cut off from the shelves. Its probes reached 0 MiB/s, which counted as slowness.

**Fix.** A round does not count within 3 s of a heartbeat in which the partner cannot read the mailbox, as after a hang.

**Cost.** A standby whose network is too slow for mailbox reads gets no verdict. It cannot become a mirror either.

**Test.** `APartnerWithoutShelvesIsNotFoundSlow`.
