# An unmounted directory removes an etcd member

A model that had not written the code found it. One of three etcd members started once without its file system. With its original directory,
it then exited at every start, with status 0 or a panic. `status` does not list etcd's members, and the managers stopped with the next one.
In b565d36 the start without the file system fails, and the member returns with its directory. The fix of 2063 caused it.

**Cause.** `check_running_members` takes any directory without `member/wal` for a replacement, and `replace_emptied_member` removes the member's ID.
The original directory has that ID. The systemd unit's `RequiresMountsFor` covers only a listed mount of `/var/lib/pairstore/NODE`.

**Status.** Open, and no fix was attempted. Emptying the directory replaces the member again. `pairstore etcd` could detect the removed ID and
name that remedy, or replace a member only with an option.

**Test.** `tests/reproducers/manager/etcd_member_fails_after_start_without_mount.py`, which is expected to fail.
