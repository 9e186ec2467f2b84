# A sibling's exit released the claim of a crashed writer

A model that had not written the code found both cases. A gateway was killed, its restart failed, and 10 s later another host attached without `--force`.
A healthy library process also lost its claim if it crashed between a short job's exit and its own next keepalive.

**Cause.** An orderly exit [superseded](2004-a-crashed-process-kept-a-claim.md) every session of its writer that had been silent since its start.

**Fix.** It supersedes only library sessions, and only those that have also been silent for `detection.host_timeout`.

**Test.** `clients/failed_attach_releases_claim_of_killed_gateway.py` and `CrashBeforeTheNextKeepaliveAfterASiblingsExitKeepsTheClaim`.

**Cost.** If a program crashes, and its next run exits within that timeout, the claim stays until a later run exits.
