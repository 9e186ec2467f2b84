# Claims outlived their gateways

A model that had not written the code found both cases. Each script is in `tests/reproducers/clients`.

| Effect, and test | Cause | Fix |
|---|---|---|
| An orderly exit kept a thread's claims because of one unread reply. `orderly_exit_keeps_claims_of_idle_volumes.py`, `UnansweredReadDoesNotKeepTheClaimAtShutdown` | Any remaining connection kept all of them. | Only an unanswered write keeps a claim. The remaining connections close first, so that they get no error. |
| A volume that a restart had left out needed `--force` on another socket. `reused_socket_keeps_claim_of_exited_gateway.py` | Any process on the holder's path counted as the holder. | A gateway locks one byte of the socket's directory for each volume that it writes. Without that lock, the pool's activity decides. |

**Cost.** An exit with remaining connections can take 0.5 s longer. Volumes that share a session with an unanswered request still keep their claims.
