# A follower took an unshared volume without writing

A model that had not written the code found it. After `volume unshare` and a move, an idle standby had the claim, and the primary's first write failed.

**Cause.** A client attaches again by itself after a move or an expiry, and every attach took a claim that nobody held.

**Fix.** From feature level 4, while several writers remain from sharing, the plain attach of one of them only adds its session. A write decides.

**Test.** `clients/move_gives_unshared_volume_to_idle_host.py` and `RepeatedAttachDoesNotTakeAnUnsharedVolume`.

**Cost.** None.
