# A frozen manager ran a request late

## Problem

Found by a model that had not written the code.
A manager that froze during a giveback moved the pool when it resumed, after the request had succeeded elsewhere and a later takeover had followed.
By reading, a move, its forced cancellation and `pool create` could run late too.

## Cause

Their commands carried no fencing token.

## Fix

Each reads a token before its last check, and the recipient compares it: the pool's epoch for a takeover or giveback, the controller's incarnation for
`pool create`, and the source's catalog generation for a move and its revert. A repeated move request advances that generation, and so does a mover that resumes an import.

## Test

In `tests/reproducers/manager`: `giveback_runs_after_manager_resumes.py`. The late move, revert and creation were not reproduced.

## Cost and limits

A takeover, giveback or `pool create` that another manager has refused can still run late, unless the pool has had a takeover or the controller a restart since.
That has no test. In an attempt, the second manager answered a giveback to a stopped controller with status 503, and the first one ran it
when it resumed. That status leaves the outcome open, so it is no refusal. A refusal with a status below 500 was not provoked.
