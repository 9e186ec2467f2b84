# `open_volume` ignored `open_timeout`

A model that had not written the code found it. With two shelves down, the call never returned.

**Cause.** Only the search for the volume had a timeout.

**Fix.** The attach, and following a move during it, have one too.

**Test.** `tests/reproducers/clients/open_volume_ignores_open_timeout.py` and `TimedOutCommandIsNotResent`.

**Cost.** An attach that has timed out may still take the claim.
