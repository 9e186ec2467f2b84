# The baseline

The tag `baseline` is commit `2cdbc61`: one pair, end to end, with the in-place store and no
encryption. Later versions are measured against it.

These figures are from `d7f54af`, a few commits earlier, with the same controller, shelf and in-place
store. Three runs of 6 s with `bench/run.py` on an otherwise idle 32-vCPU AMD EPYC VM. Journals and
disks are on one ext4 virtio disk, and event loops poll under load.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Pause after a kill, at an offered 60,000 writes/s | 315 ms | 208 ms | 310 ms |
| 4 KiB random writes/s at saturation | 57,500 | 54,000 | 58,600 |
| Server CPU seconds per million writes | 166 | 162 | 164 |
| A survivor's writes/s at saturation | 36,100 | 27,300 | 27,200 |

The pair does not sustain 60,000 writes/s, and these short runs flatter it, because the journal
absorbs part of the load. Each host write becomes two random 4 KiB writes to sparse files on the one
disk. The journals were 53% to 72% full at the kill, a few seconds into the load.

An idle takeover took 3.8 ms from the watchdog's alert to serving.
