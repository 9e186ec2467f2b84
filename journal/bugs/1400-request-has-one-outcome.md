# A request has one outcome

## Problem

Found by a model that had not written the code.
A `snapshot restore` that was repeated with its `Idempotency-Key`, after status 504 or a frozen manager, ran twice and discarded acknowledged
writes. A `volume delete` that one manager had refused ran later on another. `host rotate` rotated twice, and repeated host, token and move
requests had an effect.

## Cause

Only successful changes of volumes were recorded. The resolution of an intent counted an update with an unknown outcome as not applied.

## Fix

Every route records its success or refusal, and every transaction that leads to an effect requires that there is none. The pool keeps a digest of each
applied command. See [the catalog](../../docs/formats/catalog.md#requests).

A lock for each request was rejected: a resumed manager would take it from the attempt whose client waits, and it costs another write.

A change with a key costs one more read and one more write of etcd. A request with a key now needs etcd on every route. `POST /v1/moves`, a move's
cancellation, `pool create`, takeover and giveback send commands that etcd cannot fence, so an attempt that is frozen after its last check can still send one.

## Test

In `tests/reproducers/manager`: `restore_runs_twice_after_timeout.py`, `restore_runs_twice_after_manager_failure.py`,
`refused_deletion_runs_after_manager_resumes.py`, `rotation_runs_twice_after_manager_freeze.py`, `release_runs_twice_after_timeout.py`
and `repeated_idempotency_key_changes_hosts.py`. `tests/cluster/test_repeated_requests.py` duplicates and delays every kind of request.
