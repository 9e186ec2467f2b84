# Three procedures lacked a step

A model that had not written the code followed them as written.

| Procedure | Result | Fix |
|---|---|---|
| `pool create --recreate` after the loss of the shelves | A timeout, because the journals knew the earlier pool | The error names the journals, and the runbook has the steps |
| Restoring one copy of an etcd directory to every member | No quorum, because all had one ID | The runbook asks for each member's own copy, or for empty directories |
| The second run of the backup commands | The first run's gateway still held the socket | The commands stop it |

**Test.** `tests/reproducers/cli/recreate_fails_after_loss_of_shelves.py`, whose `--control` follows the new steps. The other
two change only the manual.
