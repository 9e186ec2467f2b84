# A journal resize began without its conditions

**Found** by a model that had not written the code, before any release had the command.

| Trigger | Effect | Fix |
|---|---|---|
| Sparse shelves that cannot hold the new log disks | They filled their file systems, so writes stalled and deleted volumes were purged | A log disk's growth always reserves its space, because its holes are filled at once anyway |
| Controllers that hold both journals, but not the larger local logs | The command succeeded, and the logs failed later | The controller counts their growth when it allocates the new journal |
| A shelf of 0.2.0 | After its restart it refused its log disks | The command checks the shelves' versions before it restarts a node |
| An operator's token | It could stop every pool of a pair, although `pair` commands are for administrators | The request needs that role, and is checked first |

**Cause.** The preparation checked only what the new journal's file needs.

**Cost.** None for hosts.

**Tests.** `test_size_that_does_not_fit_is_refused`, `test_operators_token_restarts_no_node` and `test_journal_resize_restarts_no_older_shelf`.
