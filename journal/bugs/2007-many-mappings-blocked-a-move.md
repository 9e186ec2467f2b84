# A volume with many mappings could not move

A model that had not written the code found it. `pair drain` failed on a volume that was mapped to 300 hosts.

**Cause.** One `put_image` command of 16 KiB carried all of a volume's mappings, writers and fences.

**Fix.** For a destination at feature level 4, the mover appends those lists in further commands. It commits only after all have succeeded.

**Test.** `manager/volume_with_many_mappings_cannot_move.py`.

**Cost.** One command for each 8 KiB.
