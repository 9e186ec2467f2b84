# `bench` held no claim before its first write

**Found** by CI: `test_library_process_excludes_a_gateway_of_its_machine` hung in 1 of 30 runs, because `attach` succeeded beside a load that had started.

**Cause.** `bench` checked a named volume, zeroed it and ran the load with three sets of sessions. The first two released the writer claim when they closed, and the third took it with its first write.
Another writer could attach in either gap. After the first gap, `bench` would have zeroed what that writer had written since the check.

**Fix.** One client checks and zeroes the volumes, and stays open until one load session of each has attached. That costs one command for each named volume.

**Test.** The case `before-first-write` of that test, whose rate is 0.0001 per second. Without the fix, `attach` succeeds at that rate. All four cases passed 30 runs at a load average of 70 to 90.
