# A fence ended reads after a move

A model that had not written the code found it. A read-only gateway lost all reads after a move, because a writer of its host had been
fenced. So did one that followed a move only after another host had taken the claim.

**Cause.** A pool refused to redirect a client that a fence covered, whether it wrote or not.

**Fix.** Such a client asks again with `is_read_only`, follows, and refuses its own writes with the first refusal.

**Test.** `tests/reproducers/clients/move_ends_reads_of_read_only_gateway.py`, and `unfenced_process_gets_errors.py --late-follower`.

**Cost.** The refusal of a fenced write waits until the client has reached the destination.
