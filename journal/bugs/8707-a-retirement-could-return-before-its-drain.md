# A retirement could return before its drain

**Found** by a model that had not written the code, by reading. It was not reproduced: `disk retire-shelf` must follow a `disk add-shelf` that no checkpoint has stored yet.

**Cause.** The command took the shelf's absence from the last checkpoint for the end of the drain, although a running checkpoint could be placing data there.

**Fix.** It also waits until the owner lists no disk of the shelf.

**Cost.** None.

**Tests.** None for this window. `test_retired_shelf_can_be_destroyed` covers the wait.
