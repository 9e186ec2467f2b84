# Trimmed clones filled the disks with hole entries

**Found by** a model that had not written the code. About 320 clones of a sparse volume were trimmed in a 32 MiB pool. No checkpoint succeeded again, and deletions
waited behind the failing one.

**Cause.** A trim of shared blocks stores one ownership entry per chunk, which no limit counted.

**Fix.** Map pages beyond 1/16 of the capacity plus 1 MiB count as used. A trim that adds such entries is refused if the pool is then full, and waits while the entries
of earlier trims that are not yet written could take half of that allowance. Keeping whole-volume trims as ranges was rejected: the count of each volume's
blocks depends on the sweep that turns ranges into entries, and scattered trims would fill the map all the same.

**Tests.** `SpaceTest.HolesOfTrimmedClonesCannotFillTheDisks`, `tests/reproducers/store/trimmed_clones_stop_checkpoints.py`.

**Cost.** A trim can now get `ENOSPC`, in a full pool with an oversized map and on a volume that shares blocks. A pool whose checkpoints already fail for this reason needs `disk grow` or `disk add`.
