# Request IDs survive the loss of etcd

## Problem

Found by a model that had not written the code.
After etcd was emptied, a repeated `DELETE` removed a newer volume of the same name, if the pool had applied 256 deletions since.

## Cause

The pools restore only their last 256 destructive request IDs.

## Fix

A pool at feature level 4 keeps at least 262,144 digests, in pages of 16 KiB of which a checkpoint writes only the changed one. That is at most 2 MiB of metadata.
Copying them to etcd would slow every catch-up. The catch-up instead notes the pools whose IDs it cannot restore, and for a day each deletion and restore asks those
pools, so it fails while one of them is offline.

## Test

`tests/reproducers/manager/repeated_deletion_after_etcd_restore.py` and `AppliedRequestTableTest`.

## Hosts, tokens, moves and pairs

Their requests had no record in any pool. Each now stores its digest in three pools after its success, which costs one round of queries and three commands,
and about a second if one of them is offline. `test_repeated_changes_of_hosts_and_tokens_do_not_run_again` shows it.
