# The fence rules of level 4 began late

A model that had not written the code found it. After an upgrade, `volume claim` fenced an initiator by the earlier rules. A forced attach lifted that fence, and the initiator overwrote the new holder's write.

**Cause.** The rules began only with the pool's next new session.

**Fix.** They begin before the first session, write or command at level 4.

**Test.** `clients/claim_after_upgrade_uses_earlier_fence_rules.py`.

**Cost.** None. A fence from before the upgrade keeps its earlier scope.
