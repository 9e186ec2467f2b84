# A named successor was refused after a move or an expiry

A model that had not written the code found it. A library program with an `instance_name` crashed. After a move or the expiry of its session, its restart on another machine was refused.

**Cause.** Only the session linked the claim to the name.

**Fix.** From feature level 4 a writer keeps the digests of the names of its clients that have no session. A namesake's attach removes its digest, and
detaches the writer if that has no other client. The digests are not compared at a move's commit, so short jobs do not restart its round.

**Test.** `clients/named_successor_is_refused_after_move.py`, also with `--expiry`.

**Cost.** 8 bytes for each name, and at most 32 names for each writer.
