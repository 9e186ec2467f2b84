# Test guests panicked at boot

The test suite showed it. Two guests of one run of the system tests, and five of an earlier one, stopped during their boot on a
busy machine. The two consoles that were read show `int3`, one of them in `sched_clock_cpu`.

**Cause.** By inference: the kernel patches that function at the end of its boot, and QEMU's multi-threaded emulation keeps a
stale translation of the temporary `int3` for another CPU.

**Fix.** A guest boots with `maxcpus=1`, and its first process starts the other CPUs.

**Test.** 32 of 32 boots succeeded afterwards, eight at a time at a load average of about 60. That is too few to prove the cause.

**Cost.** None.
