# An etcd member that missed the emptying

## Problem

Found by a model that had not written the code.
One of three members was down while the others were emptied. It rejoined with its old keys, and a manager that used it duplicated a name and revived a credential.

## Cause

Both generations have one cluster ID, and Raft accepts the old log as a prefix.

## Fix

Before a manager uses a member, and after each of its failures, it writes a nonce there. A majority must report it at the same revision. etcd's
initial corruption check was not used, because it can compare only revisions that its peers have.

## Test

In `tests/reproducers/manager`: `returning_etcd_member_diverges.py`.
