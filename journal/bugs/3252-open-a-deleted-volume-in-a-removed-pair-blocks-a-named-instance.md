# Open: a deleted volume in a removed pair blocks a named instance

A model that had not written the code found it. A library process with an `instance_name` had used a volume that was then deleted, and its pair was
removed and stopped. `open_volume` in a pool that an earlier run had used failed with `kTimeout`. b565d36 does not have it.

**Cause.** As [after a move](3022-open-a-removed-pair-blocks-a-named-instance.md), the removed pool must answer the session check for the rest of the process.

**Not fixed, and not tried.** The check could leave out the pools that a manager no longer lists.

**Test.** `tests/reproducers/clients/deleted_volume_in_removed_pair_blocks_named_instance.py`, which is expected to fail.
