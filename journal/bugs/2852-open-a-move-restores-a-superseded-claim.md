# Open: a move restores the claim of a superseded process

A model that had not written the code found it. A library program crashed, and its next run exited in order. After a move, other hosts were refused.

**Cause.** `superseded_client_ids` lists sessions, and a move carries none. The destination sees an ordinary writer that has crashed.

**Not fixed, and not tried.** The move would have to carry a mark on the writer, which a follower clears.

**Test.** `clients/move_restores_claim_of_superseded_process.py`, which is expected to fail.
