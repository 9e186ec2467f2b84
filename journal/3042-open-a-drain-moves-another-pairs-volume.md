# A drain moves another pair's volume

A model that had not written the code found it. A pair was given up with `pair remove`, and one of its volumes was created again in another pair.
The first pair was repaired, and `pair add` made it active, although it exited with 1 for the duplicate name. `pair drain` of that pair moved
the other pair's volume, left its own, and exited with 0. With only two pairs it failed with "no other pair is active".

**Cause.** The drain's plan has only names, and `move_group` requests each move without a source pool, so the catalog chooses the volume.
`drain_pair` does not check that the pair is empty afterwards.

**Status.** Open, and no fix was attempted. The plan could refuse a name whose catalog entry is in another pair.

**Test.** `tests/reproducers/manager/drain_moves_volume_of_another_pair.py`, which is expected to fail.
