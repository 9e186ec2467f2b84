# Open: two etcd members with removed IDs wait for each other

A model that had not written the code found it. Two of three etcd members had started without their file systems, and each had been replaced.
Both were stopped, got their original directories back, and then exited at every start. Each told the operator to start the other first, and the
managers refused every change. In b565d36 the starts without the file systems fail, and both members return.

**Cause.** The [replacement of a removed ID](3041-an-unmounted-directory-removed-an-etcd-member.md) needs all other members, and the third has no quorum.
The current IDs are in the directories below the mount points.

**Not fixed, and not tried.** The message could name the remedy, which is to restore all members. Replacing a member only with an option would avoid the state.

**Test.** `tests/reproducers/manager/two_etcd_members_with_removed_ids_wait_for_each_other.py`, which is expected to fail.
