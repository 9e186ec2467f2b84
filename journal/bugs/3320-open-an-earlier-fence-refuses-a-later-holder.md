# Open: an earlier fence refuses a later holder

A model that had not written the code found it. A volume with a fence from b565d36 moved to another pair, where a third machine with new addresses took it.
The owner died before that machine had logged in to the partner, and its next write got Reservation Conflict. It also shows without the move.

**Cause.** Not traced. It predates the fence's `holder_boot_ids`, and is probably a cost of [covering the second address](2851-an-earlier-fence-admitted-the-second-address.md):
a build from before that fix accepts the write.

**Not fixed, and not tried.** No data is lost.

**Test.** `tests/reproducers/clients/earlier_fence_refuses_later_holder_after_takeover.py`, which is expected to fail.
