# Hosts without managers

## Problem

Found by a model that had not written the code.
Without managers, several concurrent `host create` commands for one name succeeded. During a stall of 2 s, a registered host looked unregistered, and
`host create` replaced it.

## Cause

Each command has a private store, so nothing ordered them. The lookup ignored its own timeout of 1 s.

## Fix

The first pool orders the changes with its catalog generation. A host is absent only if every pool answers, within the request's timeout. So `host create` and
`host list` without managers now need every pool.

## Test

`tests/reproducers/manager/concurrent_host_creations_without_manager.py` and `tests/reproducers/iscsi/host_lookup_without_manager_ignores_timeout.py`.
