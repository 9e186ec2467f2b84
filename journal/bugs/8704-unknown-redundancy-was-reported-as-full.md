# Unknown redundancy was reported as full

**Found** by a model that had not written the code. During a rebuild, `status --json` showed `degraded_bytes` 0 on a machine that did not reach the owner.

**Cause.** The report used the partner's reply, or a default one.

**Fix.** The six counts of degraded, unprotected and lost data and of failed disks are null unless a serving owner has answered.

**Cost.** A program that compares them by order must handle null.

**Tests.** `tests/faults/test_detection.py`, and `disks/unreachable_owner_reports_no_degraded_bytes.py`.
