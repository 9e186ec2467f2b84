# A failed pool client was used for ever

A model that had not written the code found it. `open_volume` kept failing after an accepted data loss, and a gateway could not follow a volume to a rebuilt pair.

**Cause.** A process kept one client for each pool name, also after its permanent failure.

**Fix.** The next open or move replaces it, unless it was fenced. In a pool with the same UUID the new client continues the session, so fences still apply.
Volumes that were open at the loss keep failing.

**Test.** `tests/reproducers/clients/reopen_fails_after_accepted_data_loss.py`, `move_back_to_rebuilt_pair_fails_gateway.py`,
`tests/reproducers/manager/host_cannot_follow_volume_back_to_rebuilt_pair.py` and `SuccessorKeepsItsIdentityOnlyInTheSamePool`.

**Cost.** None.
