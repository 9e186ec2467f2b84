# Test guests panicked

The test suite showed it. A few guests in each run of the system tests stopped with `Oops: int3`, during their boot or while they
loaded a module.

**Cause.** The kernel inserts a temporary `int3` while it patches its code, and the multi-threaded emulation of QEMU keeps a
stale translation of it for another CPU.

**Fix.** One thread emulates all CPUs, in Debian 13's QEMU 10. With several threads, that release panicked too, though only once,
on an overloaded machine. Booting with `maxcpus=1` was not enough, because modules patch code later.

**Test.** A guest toggles `kernel.sched_schedstats` for 40 s, while its other CPU switches between two processes. 4 of 4 guests
panicked in QEMU 7.2, 0 of 4 in QEMU 7.2 with one thread, and 0 of 4 in QEMU 10.

**Cost.** A guest uses one core. The extended test that runs a whole cluster in its guest then timed out in `pool create`, so it keeps several threads.
The first guest downloads QEMU, which takes 167 MiB below `build`.
