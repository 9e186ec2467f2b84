# A step of a manager's clock expires nothing

## Problem

Found by a model that had not written the code.
A wall clock that was two days ahead for 6 s ended an overlap of an hour, so a host's writes failed. The catch-up also dropped request IDs of seconds ago.

## Cause

Stored times were compared with one machine's wall clock.

## Fix

They are compared with the earlier of that clock and its value at the process's start plus the monotonic time since. A manager that starts with a clock
that is ahead still ends an overlap early.

## Test

In `tests/reproducers/manager`: `manager_clock_step_ends_overlap_and_request_ids.py`.
