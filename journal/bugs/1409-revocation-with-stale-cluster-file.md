# A revocation needs the pairs that the cluster file lacks

## Problem

Found by a model that had not written the code.
A manager whose cluster file lacked an active pair reported `host delete` as complete, and the host kept writing there.

## Cause

The list of member pools silently omits such a pair.

## Fix

Such a pair counts as offline, for hosts and for the quorum of tokens. The hosts stay pending, so another manager copies them.

## Test

`tests/reproducers/manager/stale_cluster_file_skips_revocation.py`.
