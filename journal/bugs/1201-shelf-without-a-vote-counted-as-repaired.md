# A shelf without a vote counted as repaired

A model that had not written the code found it. After a shelf replacement in a busy pool, every disk was `online` and `degraded_bytes`
was 0 for seconds before the shelf could vote. Replacing the next shelf then lost the pool.

**Cause.** Both came from the store's memory. They ignored the mailbox and log disks, and whether a checkpoint had recorded the rebuild.

**Fix.** `add_pending_repairs()` adds those to the owner's status, which `status`, `disk list`, the metrics and `rolling-restart` all use.
The new alert PairstoreDataDegraded reports a repair that does not end.

**Tests.** `disks/shelf_replacement_by_runbook_loses_pool.py`, also with `--mailbox-only`, `RedundancyTest` and `ShelfLossTest`.

**Cost.** A repair is reported as complete one checkpoint later.
