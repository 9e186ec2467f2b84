# A former owner writes an unreserved shelf

A model that had not written the code found it. The partner took the pool with two shelves while it could not reach the third. The
paused owner resumed, and its writes landed there. Hosts read correct data. It is still open.

**Cause.** A shelf learns of an epoch only from its reservation. Suppose that the third shelf reaches only the owner. In one history
the partner has taken the pool while a write was in transit, and in another it has not. The shelf and the owner have received the same
messages in both, and the write must land in the second.

**Fix.** None, and none was built. Only the new owner can make the histories differ. It could wait for the third shelf, so that no
takeover survives a shelf's failure. Or it could wait for a lease of that shelf to expire, which makes fencing depend on clock rates
and prolongs each such takeover. Expiring idle sessions without that wait would pass the test and leave shorter pauses open.
A proof of a majority before each write does not help either: the takeover can fall between the proof and the write.

**Test.** `tests/reproducers/takeover/former_owner_writes_third_shelf.py`, which is expected to fail.

**Cost.** None. One shelf can commit nothing, and the new owner uses it only after a reservation that waits for all earlier I/O.
