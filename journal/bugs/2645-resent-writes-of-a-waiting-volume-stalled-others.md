# Resent writes of a waiting volume stalled other volumes

A model that had not written the code found it. A move's destination restarted after the cutover while no manager ran. The moved volume
rightly waited, but so did the other volumes of a library process in that pool.

**Cause.** A resent write cannot be deferred, so it waited in the controller and held the session's window. The client then [asks for its
refusal](1903-a-limit-delayed-another-volume.md), but the refusal waited for the volume too.

**Fix.** A write that is certain to be refused as suspended does not wait. The client repeats it under a new ID, which the pool defers.

**Test.** `MoveRevertTest.ResentWritesOfAWaitingVolumeDoNotStallTheOtherVolumesOfTheirSession`.

**Cost.** The other volumes pause for up to 2 s more, and those writes are sent again.
