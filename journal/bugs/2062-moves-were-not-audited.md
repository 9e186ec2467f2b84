# Moves were not audited

## Problem

Found by a model that had not written the code.
A move gave hosts access in another pool without an audit record there.

## Cause

No move command counted as a change of access.

## Fix

The commit, the activation, the revert and the abandonment are recorded.

## Test

In `tests/reproducers/manager`: `move_is_missing_from_audit_log.py`.
