# A deleted host's login blocked moves

A model that had not written the code found it. A host that was deleted while it was logged in to both controllers kept a new host of its name from moving volumes.

**Cause.** The recorded logins are keyed by name, and the deletion did not erase them.

**Fix.** From feature level 4 the end of a registration erases them, after it has retired the host's LUNs.

**Test.** `iscsi/stale_login_blocks_move.py`.

**Cost.** None.

**Left.** With `--partner-restart` the move is still refused until the host logs in to the partner and out again, or is unmapped. A host that has
given up its lost session and one that is cut off and still reconnects both send nothing. Moving the second one's volume fails its I/O
(`move_under_reconnecting_stock_host.py`), so the refusal is the safe answer.
