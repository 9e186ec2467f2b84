# A retired quorum shelf was judged by its data disks

**Found** by a model that had not written the code.

| Effect | Cause | Fix |
|---|---|---|
| `degraded_bytes` was 0 while it was down, and stopping another shelf took the pool offline | `add_pending_repairs` checked only the shelves of listed disks | It checks every quorum shelf |
| `takeover --accept-data-loss` could not restore its mailbox, so the pool stayed offline | Its table entries have the disk ID 0, which no disk matches | Those entries are skipped. A target with its original log disk is preferred. |

**Cost.** None.

**Tests.** `ShelfChangeTest.RetiredQuorumShelfCountsAsDegradedWhileItHasNoVote` and `test_mailbox_is_restored_on_a_retired_quorum_shelf`.
