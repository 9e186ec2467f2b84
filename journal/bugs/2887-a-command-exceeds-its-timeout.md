# A command exceeds its timeout

## Problem

Found by a model that had not written the code.
With `--timeout 3s`, volume, snapshot and host commands took 15 s with a frozen manager, 8 s with a frozen etcd, and 11 s with frozen controllers.

## Cause

The option limits the manager's wait for a pool, and a request can have several waits. The client adds four times the timeout, at most
15 s, so that it receives the manager's result.

## Status

Open, and no fix was attempted. A smaller margin alone would replace those results with an unknown outcome, so the manager first
needs one deadline for a whole request. `docs/cli.md` states the margin.

## Test

`tests/reproducers/cli/command_exceeds_its_timeout.py`, which is expected to fail.
