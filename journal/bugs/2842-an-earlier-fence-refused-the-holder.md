# A fence from before the upgrade refused the holder

A model that had not written the code found it. A host with two networks had been renumbered under b565d36. After the upgrade, its first takeover gave it Reservation Conflict.

**Cause.** The old fence has no partner address, so the rules of level 4 applied it to every address on the other controller.

**Fix.** A fence covers the other path only if it was set at level 4 (`covers_partner_path`). This also holds for a fence that a move brings from an older pair.

**Test.** `clients/earlier_boot_fence_refuses_holder_after_upgrade.py` and `InitiatorClaimRulesTest`.

**Cost.** The pool never recorded the old machine's second address, so such a fence refuses it only [once the holder's is known](2851-an-earlier-fence-admitted-the-second-address.md).
