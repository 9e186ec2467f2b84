# A second etcd cluster

## Problem

Found by a model that had not written the code.
Two members that were added to the cluster file formed their own cluster. Two managers then duplicated a volume name and revived a credential.

## Cause

A member with data ignores `--initial-cluster`, and the managers trusted any member that answered.

## Fix

A manager refuses a member whose cluster is smaller than the file's list, and so does a member that starts empty. Comparing cluster IDs was rejected,
because a manager may never reach both clusters.

## Test

`tests/reproducers/manager/added_etcd_members_form_second_cluster.py`.
