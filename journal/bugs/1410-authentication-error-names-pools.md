# An authentication error named pools

## Problem

Found by a model that had not written the code.
After a manager's restart with a pair down, any token got the names and addresses of pools and controllers.

## Cause

The server forwarded the catalog's error before it had authenticated the client.

## Fix

The client gets a fixed message with status 503. The cause goes to the audit log.

## Test

`tests/reproducers/manager/invalid_token_learns_pool_names.py`.
