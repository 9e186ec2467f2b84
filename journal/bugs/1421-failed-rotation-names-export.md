# A failed rotation names `host export`

## Problem

Found by a model that had not written the code.
With an unrelated pair offline, `host rotate` revoked the credential, wrote no file and did not say how to get one.

## Cause

The command returned the manager's error unchanged.

## Fix

An error with an unknown outcome names `host export`.

## Test

In `tests/reproducers/manager`: `failed_rotation_revokes_without_host_file.py`.
