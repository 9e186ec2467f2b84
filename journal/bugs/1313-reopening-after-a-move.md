# A fenced process reopened its volume after a move

Found by a model that had not written the code. A fenced library process repeated `open_volume`, which succeeded once the volume had moved, and overwrote another host's write.

Cause: the lookup by name started a new client in the destination, and only the source knows the process's fence. Fix: a `Cluster` has one client for each volume UUID, which reaches the destination only through the source.

Test: `tests/reproducers/clients/move_lifts_fence_of_library_process.py`.

Cost: a process that may not follow a move needs a new `Cluster` to use the volume again.
