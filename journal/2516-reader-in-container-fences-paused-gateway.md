# A reader in a container fences a paused gateway

A model that had not written the code found it.
Both use the same socket path, and the writer gets EIO when it resumes.

**Cause.** `volume_claims.cc` takes a silence of `detection.host_timeout` for an exit.

**Fix.** None yet.

**Test.** `tests/reproducers/clients/reader_in_container_fences_paused_gateway.py`, which is expected to fail.
