# Trimmed ranges became data in a move

## Problem

Found by a model that had not written the code.
A volume with 8 MiB of data used 108 MiB after its move, because ranges that were written and then trimmed were copied as zeros.

## Cause

A pass collects written and zeroed ranges in two sets without their order, and copies the written ones last.

## Fix

A pass that has zeroed ranges asks the source which of its written ranges are still allocated.

## Test

`tests/reproducers/manager/trimmed_ranges_become_data_in_move.py`.

## Cost

Such a pass needs allocation queries. Their time was not measured.
