# A takeover and a giveback preempted each other

## Problem

Found by a model that had not written the code.
`giveback A` ran while `takeover A` was in progress. The pool passed through 150 to 3,500 epochs, and served no write for up to 12.2 s.

## Cause

While no controller serves, each command asks its own destination to take the pool. An operator's request was repeated
without a delay until its timeout, so each controller fenced every attempt of the other.

## Fix

Only the first attempt of a request starts at once. A further one waits like an automatic takeover, for the randomized
retry delay and for the partner's attempt. That is also its cost. The request that finishes last decides the owner.

## Test

`tests/reproducers/takeover/takeover_and_giveback_preempt_each_other.py`, and
`TakeoverContentionTest.OperatorRequestsOnBothControllersFinishAfterFewAttempts`.
