# Unmappings outgrow the space for metadata

## Problem

Found by a model that had not written the code.
136,000 to 160,000 unmappings stopped the checkpoints and then the writes of a full pool of 1 MiB. The commands used the native
protocol, because a manager handles far fewer per second.

## Cause

An unmapping leaves a fence in the metadata until its host or volume is deleted, and no limit counts those.

## Status

Open, and no fix was attempted. A revocation must not be refused, so a mapping would have to reserve its fence.

## Test

`tests/reproducers/store/unmappings_outgrow_metadata_space.py`, which is expected to fail.
