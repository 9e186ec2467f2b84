# An unmounted directory removed an etcd member

## Problem

Found by a model that had not written the code. One of three etcd members started once without its file system. With its original directory,
it then exited at every start, and the managers stopped with the next member. The fix of 2063 caused it.

## Cause

A mount point cannot be told from an emptied directory, so `pairstore etcd` replaced the member. The original directory had the removed ID.

## Fix

`pairstore etcd` reads the member ID from etcd's log. If the running members of that cluster do not list it, the member is replaced again, under the
conditions for an empty directory. Only then is the old data renamed to `member.removed-ID`. If the replacement fails, etcd starts on the
unchanged directory, because a listing can be outdated.

## Test

`tests/reproducers/manager/etcd_member_fails_after_start_without_mount.py`, which also checks that a further restart replaces nothing.

## Cost

Each start asks another member, and waits 0.5 s for each one that is silent. The member returns only while all others run.
