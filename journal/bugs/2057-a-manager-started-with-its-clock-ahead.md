# A manager started with its clock ahead

## Problem

Found by a model that had not written the code.
It ended an overlap of an hour at once, and an attached host got errors.

## Cause

Only steps of the clock after the process's start were ignored.

## Fix

A manager ends an overlap only if the median of the controllers' clocks has passed its end too.

## Test

In `tests/reproducers/manager`: `manager_started_with_clock_ahead_ends_overlap.py`.

## Cost and limits

Controllers of earlier releases report no time.
