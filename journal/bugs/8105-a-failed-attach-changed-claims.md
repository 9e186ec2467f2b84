# A failed or repeated attach changed claims and fences

A model that had not written the code found four cases. Each script is in `tests/reproducers/clients`.

| Effect, and test | Cause | Fix |
|---|---|---|
| A failed restart after a move released a crashed gateway's claim. `failed_restart_after_move_releases_claim.py` | Only the dead gateway's session kept the claim, and a move or an expiry ends that. | A failed attach releases only the claims that it has created or forced. |
| `attach --force` fenced a writer, and then failed on a snapshot. `failed_forced_attach_fences_writer.py` | Only the pool refused the later volume. | The first pass refuses a read-only or shared volume. |
| A second attach on a removed socket fenced the running gateway. `second_attach_on_unlinked_socket_fences_running_gateway.py` | It ignored the directory lock of its own path. | If that lock is held, it asks the pool whether the holder runs. |
| Of two simultaneous `attach --device`, the survivor failed its writes. `simultaneous_device_attach_serves_failing_device.py` | Devices took no start lock. | Sockets and devices share `lock_socket_path`. |

**Cost.** Replacing a paused gateway whose socket was removed waits for `detection.host_timeout`.
