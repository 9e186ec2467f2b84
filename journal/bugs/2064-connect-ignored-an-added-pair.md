# `connect` ignored an added pair

## Problem

Found by a model that had not written the code.
After a volume had moved to a pair that the host file lacked, `connect --once` listed nothing and exited with 0.

## Cause

It scanned only the pools of the host file.

## Fix

It also asks a manager for the member pools and their portals, at its start and after every ten scan intervals.

## Test

`tests/reproducers/clients/connect_ignores_volume_in_added_pair.py`.

## Cost and limits

While no manager answers, a new `connect` process still knows only the pools of its host file.
