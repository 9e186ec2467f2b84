# An idle host followed one move at a time

## Problem

Found by a model that had not written the code.
After three moves in a row, `pair drain` returned while an idle host was still on the drained pair.

## Cause

The client waited 5 s after each redirect.

## Fix

It checks again at once after it has followed one.

## Test

In `tests/reproducers/manager`: `drain_returns_before_idle_host_follows.py`.
