# Concurrent host creations starved

## Problem

Found by a model that had not written the code.
With 16 clients, a `host create` took many times its timeout.

## Cause

All changes of hosts commit against one key, and retried without a delay or a deadline.

## Fix

A manager runs them one at a time, unless one waits for over a second. A conflict is retried after a random delay, until the timeout.

## Test

In `tests/reproducers/manager`: `concurrent_host_creations_starve.py`.
