# A rollback undid a confirmed revocation

## Problem

Found by a model that had not written the code.
While no manager ran, a deleted host wrote again after `takeover --accept-data-loss`.

## Cause

`host delete` returned once the record was in the journals, which a rollback discards.

## Fix

A change that revokes a credential, an initiator or a way to authenticate returns only after a checkpoint of every pool.

## Test

In `tests/reproducers/manager`: `rollback_revives_deleted_host_without_manager.py`.

## Cost and limits

The command takes one checkpoint longer. If checkpoints stall, it takes effect and exits with 1.
