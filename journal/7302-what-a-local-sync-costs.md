# What a local sync costs

## The question

[Local logs](4303-local-logs.md) make every commit wait for a sync on both controllers. On separate machines the [mirror's round trip hid it](5300-two-pairs-on-separate-machines.md#latency). What does it cost over loopback, at depth 1 and under PostgreSQL?

## Method

    bench/deployed.py depth-1 postgres --trials 1 --duration 4 --capacity 1500M --journal-size 128M --memory-directory /var/tmp --set SETTING

6f03c94e ran on a VM with 32 AMD EPYC vCPUs and nothing else, with adaptive polling. Both journals and all shelves were on one virtual disk with ext4, on which `dd` took 110 to 160 µs for a synchronous direct write of 12 KiB.
The settings alternated. In the first round, other tenants took CPU time.

| | `journal.sync=false` | `journal.log=controllers` | `journal.log=shelves` |
|---|---|---|---|
| One 8 KiB write at a time: p50, µs | 59; 68; 73 | 573; 408; 377 | 823; 490; 442 |
| The same: p99, µs | 251; 266; 373 | 1,729; 926; 766 | 7,143; 1,028; 1,073 |
| pgbench with 8 clients: commits/s | 946; 980; 936 | 581; 783; 704 | 498; 636; 640 |
| The same on a survivor | 792; 784; 674 | 497; 744; 718 | 499; 697; 705 |

## Result

The sync adds about 0.33 ms to a write, and costs PostgreSQL a quarter of its commits. The shelves' log, which it replaced, adds 0.4 ms and costs a third.
Both controllers' syncs and the checkpoints shared one device here. A device of its own, and one whose sync takes milliseconds, are not measured.
