# The library reused the client of another volume, or a failed one

A model that had not written the code found five cases. With two volumes of one UUID, the handle of the second read and wrote the first. `open_volume` failed until a restart
after an undeletion, and after a cancelled move. A snapshot that was opened again after an accepted loss failed each read. A renamed volume could not follow a move.

**Cause.** `ClusterClient` cached writers by UUID alone, so that a fenced process could not start in a move's destination, and never dropped a reader.
`VolumeClient` looked its volume up by the name of the first open.

**Fix.** A client is reused only while it reaches the pool and ID that the lookup has found. The earlier writers of the UUID serve only to check the
fences of their moves. After a move, the identity is compared by ID, in a listing if the name has changed.

**Cost.** A replaced client lives until its `Cluster` ends. Opening the second of two volumes of one UUID for writing waits for the pool of the first.

**Tests.** `VolumeClientTest`, and in `tests/reproducers/clients`: `library_writes_other_volume_with_same_uuid.py`, `refused_open_blocks_undeleted_volume.py`,
`reopen_after_cancelled_move_fails.py`, `snapshot_reopened_after_data_loss_fails.py` and `move_after_rename_fails_library_writer.py`.
