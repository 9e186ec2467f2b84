# Destruction after a move dropped writes and their callbacks

A model that had not written the code found it. Writes that were submitted just after a move were neither applied nor failed when the `Cluster` was destroyed.

**Cause.** A write that waits for the volume's new location is in no pool's window, so each session looked idle.

**Fix.** `ClusterClient::close_sessions` first waits for the volume clients, and fails what then still waits for a location.

**Cost.** The sessions get at least 0.25 s to close after that, so destruction can take 2.25 s.

**Tests.** `ClosureWaitsForAWriteThatFollowsAMove`, `ClosureCancelsAWriteThatCannotFollowAMove`, and `clients/destruction_after_move_drops_callbacks.py`.
