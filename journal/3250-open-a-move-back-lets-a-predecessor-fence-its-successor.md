# Open: a move back lets a predecessor fence its successor

A model that had not written the code found it. A library process with an `instance_name` followed its volume out of a pool and was paused. The volume
moved back, and a successor opened it. The predecessor resumed without a path to that pool, opened a volume in a third pool, fenced its successor and
overwrote its write. b565d36 has it too. The session check prevented it until 8d29e932.

**Cause.** `have_all_volumes_left()` counts the locations that the process has followed its volumes to, which are not their present ones.

**Not fixed, and not tried.** The check could ask for each volume's location, and require an answer from the destination of a redirect. Or it could
leave out only the pools that a manager no longer lists.

**Test.** `tests/reproducers/clients/move_back_lets_predecessor_fence_successor.py`, which is expected to fail.
