# A move back lets a predecessor fence its successor

A model that had not written the code found it. A library process with an `instance_name` followed its volume out of a pool and was paused. The volume
moved back, and a successor opened it. The predecessor resumed without a path to that pool, opened a volume in a third pool, fenced its successor and
overwrote its write. b565d36 has it too. The session check prevented it until 8d29e932.

**Cause.** `have_all_volumes_left()` counts the locations that the process has followed its volumes to, which are not their present ones.

**Fix.** 8d29e932 is undone, because the [error](3022-open-a-removed-pair-blocks-a-named-instance.md) that it prevented is the lesser harm.

**Test.** `tests/reproducers/clients/move_back_lets_predecessor_fence_successor.py`.
