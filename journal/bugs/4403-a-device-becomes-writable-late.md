# A device became writable late

After `volume map` had changed a mapping to read-write, a Linux guest's write got `EPERM` in 3 of 7 runs, although [1960](1960-rescans-after-unit-attentions.md) had fixed that.
The first guess was a lost notice, or a partner that still described the volume as read-only. Neither showed.

| Host | Trials in one guest | Result |
|---|---|---|
| NVMe, Linux 6.1 | 8 | Writable each time (`test_device_becomes_writable_with_its_mapping`) |
| iSCSI with dm-multipath | 6 | Writable each time, after 4 to about 18 s. Three took over 10 s. |

The guest was emulated, on an overloaded machine. `linux_misses_resize_and_remap.py --remap` writes once, after 10 s, so it fails at about the reported rate. It uses iSCSI.

The delay is the host's. SCSI reports MODE PARAMETERS CHANGED only in the status of a command, and a read-only device that nobody reads gets only multipathd's path checks.
Then udev rescans the path, and a second event makes multipathd reload the map. In the slowest trial, 15 s passed between the kernel's `Write Protect is off` and that reload.
No data is lost and no answer is wrong: the kernel refuses the write. [The manual](../../docs/iscsi.md) now states the delay.

**Not done.** `pairstore connect` knows the mappings, and could rescan a changed LUN itself, which would save the wait for the path check.
