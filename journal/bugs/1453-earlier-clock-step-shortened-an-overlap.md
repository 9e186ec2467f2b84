# An earlier clock step shortened an overlap

## Problem

Found by a model that had not written the code.
A manager's clock was ahead during `host create`, and then corrected. A later overlap of 1 h ended after 12 s.

## Cause

The pool took the record's version for the start of the overlap. Versions never decrease, so it was in the future.

## Fix

The start is the earlier of the version and the controller's wall clock. A wrong clock there cannot shorten the overlap further.

## Test

In `tests/reproducers/manager`: `earlier_clock_step_shortens_overlap.py`.

## Cost and limits

While no manager runs, a controller whose clock is behind ends the overlap late by that much. If its clock is ahead as well as
the version, the overlap is still short. A duration in the record would be exact, but changes the stored format.
