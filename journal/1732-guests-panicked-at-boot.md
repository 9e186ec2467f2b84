# Test guests panicked

The test suite showed it. A few guests in each run of the system tests stopped with `Oops: int3`, during their boot or while they
loaded a module.

**Cause.** The kernel inserts a temporary `int3` while it patches its code, and the multi-threaded emulation of QEMU 7.2 keeps a
stale translation of it for another CPU.

**Fix.** Guests run in Debian 13's QEMU 10. Booting with `maxcpus=1` was not enough, because modules patch code later. One thread
for all CPUs also avoids the panic, but limits a guest to one core.

**Test.** A guest toggles `kernel.sched_schedstats` for 40 s, while its other CPU switches between two processes. 4 of 4 guests
panicked in QEMU 7.2, 0 of 4 in QEMU 7.2 with one thread, and 0 of 4 in QEMU 10.

**Cost.** The first guest downloads QEMU, which takes 167 MiB below `build`.
