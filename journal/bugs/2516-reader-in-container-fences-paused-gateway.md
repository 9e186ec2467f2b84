# A reader in a container fences a paused gateway

A model that had not written the code found it.
Both use the same socket path, and the writer gets EIO when it resumes.

**Cause.** `volume_claims.cc` takes a silence of `detection.host_timeout` for an exit.

**Fix.** A reader joins the silent writer's claim in a temporary session, which suspends that writer. A dead one never resumes its writes, and a
paused one does. The reader fences it only if the pool refuses that, or if it has no typed identity and may be of release 0.1.0.

**Test.** `tests/reproducers/clients/reader_in_container_fences_paused_gateway.py`.
