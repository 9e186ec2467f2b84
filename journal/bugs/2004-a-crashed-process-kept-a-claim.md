# A crashed process kept a claim after its successor had exited

A model that had not written the code found it. An unnamed library program was killed, ran again and exited in order. Another host was refused.

**Cause.** The dead session stayed in the writer, and its expiry kept the claim too.

**Fix.** From feature level 4 an orderly exit marks the writer's sessions that have been silent since before that client started. A keepalive or a write
removes the mark. A claim with only marked sessions goes to the next writer once they have been silent for 10 s, and they are fenced.
Releasing it at the exit would have fenced a paused process although nobody needs its volume.

**Test.** `clients/orderly_exit_keeps_claim_after_crash.py`. `ExitOfAClientKeepsTheClaimOfItsIdleSibling` covers a running process.

**Cost.** A process loses its volume if it is paused for 10 s while another process of its machine opens and closes the volume and a second host attaches it.
