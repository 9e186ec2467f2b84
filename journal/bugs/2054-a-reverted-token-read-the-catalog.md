# A reverted token read the catalog

## Problem

Found by a model that had not written the code.
After a manager was reverted with etcd, read-only routes accepted a revoked token while no pool answered.

## Cause

Only the routes for administrators needed a pool's confirmation.

## Fix

Every route needs it, except status, events, host paths, the volume list, console sign-in, pool creation, takeover and giveback.

## Test

In `tests/reproducers/manager`: `reverted_token_reads_while_no_pool_answers.py`.

## Cost and limits

Those routes still accept such a token. A reverted manager's state equals that of an outage before the revocation, in which they must work.
`tests/reproducers/manager/reverted_token_reads_status.py` is expected to fail.
