# A trim waited for a neighbour's snapshot deletion

**Found by** a model that had not written the code. While a backup job replaced one volume's snapshots, `fstrim` on another volume stopped after 130 GiB, and so did the writes behind it.

**Cause.** A trim waits while the unwritten [hole entries](1109-holes-of-trimmed-clones.md) could take half of the map's allowance. Their estimate fell only when no family of the pool had a sweep.

**Fix.** A trim's estimate ends with its checkpoint. The store then reports a bound for the ranges that it has actually left to sweeps. For one volume that bound is at most one entry per data block, which is less than the limit. It also survives a takeover, which the estimate did not.

**Tests.** `tests/reproducers/clients/trim_waits_for_neighbours_snapshot_deletion.py`.

**Cost.** After several clones of a sparse volume are trimmed, trims of shared blocks still wait for those sweeps, which protects the disks.
`tests/reproducers/manager/trimmed_clones_delay_trim_of_other_volume.py` is expected to fail. It limits each shelf to 4 KiB/s; at 32 KiB/s the trim took under 10 s.
