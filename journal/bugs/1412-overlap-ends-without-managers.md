# A timed overlap ends without managers

## Problem

A model that had not written the code listed it from the documented limits: while every manager was down, the old credential of
`host rotate --overlap 1h` stayed valid.

## Cause

Only a manager's job ended an overlap, because controllers have no agreed wall clock.

## Fix

The owner ends it too. A record's version is the manager's time, so the record implies the duration, which the owner measures with its monotonic
clock. Its own wall clock was rejected: one that is ahead would fail the I/O of hosts that still have the old credential. A takeover
therefore starts the duration again while the managers are down.

The pool journals an ordinary `put_host` with the next version, as a manager would. Every other change advances the version by at least 2, so none ties with it.

## Test

`test_timed_overlap_ends_without_a_manager`.
