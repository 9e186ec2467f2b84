# Open: a move strands a host that cannot reach the destination

A model that had not written the code found it. A firewall kept an attached host from the destination's pair. The move succeeded, and the host's
next write got no reply. No data is lost.

**Cause.** A host first contacts the destination after the commit.

**Attempt.** The reply to a host's periodic location query named the planned destination. The host probed it and confirmed, and the mover
cancelled the move after 15 s without a confirmation. That refused the reproducer's move. But hosts ask only every 5 s, so a move of an attached
volume took up to 5 s longer, and `MoveTest.SkipsTheHolesOfTheLargestVolume` exceeded its limit of 1 s. A fix needs the pool to notify its hosts, for example
in the owner's announcement.

**Test.** `tests/reproducers/manager/move_strands_host_that_cannot_reach_destination.py`, which is expected to fail.
