# Equal JSON gives one request ID

## Problem

Found by a model that had not written the code.
A `snapshot restore` that was repeated with its key, but with its JSON members in another order, ran again and discarded an acknowledged write.

## Cause

The ID was a hash of the body's bytes.

## Fix

It is a hash of the parsed body with sorted keys, which is also what the command line sends. A request whose bytes differ from that first looks for
the ID of earlier releases, so that its repetition across an upgrade is recognized. That costs it two reads of etcd.

## Test

In `tests/reproducers/manager`: `reformatted_request_with_same_key_runs_again.py`.
