# A reverted manager and a revoked token

## Problem

A model that had not written the code listed it from the documented limits: a manager that is reverted with its memory and etcd
accepted a revoked token, if no pool with the revocation answered within 250 ms. That token could then create another.

## Cause

A revocation needed half of the pools, but the check accepted the answer of any one pool, or of none.

## Fix

`token revoke` succeeds only once every pool has the revocation, like `host delete`. With a pool offline it takes effect and exits with 1.
A route for administrators needs the answer of a pool. A read quorum was rejected, because one offline pool of a single pair would refuse every token.

Read-only routes still accept the token while no pool answers. That state cannot be told from an outage without a revert, in which monitoring must work.

## Test

`test_reverted_token_changes_nothing_while_no_pool_answers`.
