# A reverted owner fenced a healthy host

**Found** by a model that had not written the code. An owner was reverted with its memory, and a host reconnected before it had noticed. The host was told that it was an outdated clone, and failed for good.

**Cause.** The refusal of a connection's binding depends on the pool's state, but was sent without an ownership check.

**Fix.** It waits for that check, which a reverted owner never passes. The errors of the connection's following requests wait too, so that the refusal still arrives first.

**Cost.** One round trip for those errors.

**Test.** `OwnerThatCannotConfirmItsOwnershipRefusesNoBinding`.
