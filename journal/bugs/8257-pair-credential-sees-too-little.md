# Open: a credential for some pairs cannot check the other pairs

**Found** by a model that had not written the code. With `remote export --pair`, a renamed former replica in another pair lets the destination get two volumes with one UUID. And an earlier move of any volume with a requested name to another pair refuses `replication create`.

**Cause.** The sender asks only its credential's pools. A stored move has the names of its volumes, but neither their UUIDs nor their replication.

**Fix.** None yet. Matching moves by UUID needs a new field of `MoveExport`. Ignoring moves for a new replication was rejected by reading: it would duplicate the name of a replica that has moved. The UUID needs a check by the destination's manager, which was not attempted.

**Cost.** Export the credential for all pairs to avoid both.

**Tests.** `pair_credential_duplicates_uuid.py` and `earlier_move_of_namesake_prevents_replica.py` in `tests/reproducers/replication`, as known issues.
