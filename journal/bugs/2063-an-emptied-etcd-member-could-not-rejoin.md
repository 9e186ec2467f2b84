# An emptied etcd member could not rejoin

## Problem

Found by a model that had not written the code.
One of three members exited at each start after its directory was emptied.

## Cause

It started as a member of a new cluster, under an ID that the others knew to have a log.

## Fix

`pairstore etcd` removes that ID from the running cluster, adds a new member and joins as that.
It removes the ID only if its own address is local and silent and every other member answers. The next start completes an interrupted replacement.

## Test

In `tests/reproducers/manager`: `emptied_etcd_member_cannot_rejoin.py`, `second_etcd_instance_removes_running_member.py`, `failed_etcd_replacement_stops_managers.py`, `interrupted_etcd_replacement_does_not_resume.py`.

## Cost and limits

A manager that starts between the removal and the addition refuses requests until the addition.
