# A move dropped the mappings of unknown hosts

## Problem

Found by a model that had not written the code.
A volume that moved into a pool within a minute of `pool create --recreate` lost every mapping, and its host got EPERM.

## Cause

The activation skips the mapping of a host that the pool lacks, and only a periodic job gave a new pool the hosts.

## Fix

The mover gives both pools the newer of their records of each mapped host before it creates the images. The direction towards the source
keeps a host that only the destination has seen recreated from inheriting the mapping.

## Test

`tests/reproducers/manager/move_to_recreated_pool_drops_mappings.py` and `MoveRevertTest`.

## Cost

Each round with a mapping lists the hosts of both pools.
