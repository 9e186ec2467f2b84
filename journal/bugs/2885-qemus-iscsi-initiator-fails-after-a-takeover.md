# QEMU's iSCSI initiator fails after a takeover

## Problem

Found by a model that had not written the code.
After a planned takeover, the next write of `qemu-io` failed.

## Cause

That initiator uses one portal and ignores ALUA states. The portal's controller is now the standby.

## Status

Open, and no fix was attempted. It needs a login redirect to the owner, or a standby that forwards I/O.

## Test

`tests/reproducers/iscsi/qemu_iscsi_fails_after_takeover.py`, which is expected to fail.
