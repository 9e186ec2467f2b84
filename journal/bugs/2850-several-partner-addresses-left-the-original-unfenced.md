# Several partner addresses left the original unfenced

A model that had not written the code found it. The partner had seen a host with two addresses: the host had changed one, or its replacement had logged in while
it still had a session on the owner. After a takeover, the replacement inherited the claim without a fence. The original returned and overwrote its write.

**Cause.** A second address made the pool forget both, so any address passed for the holder's other path.

**Fix.** The pool keeps the last eight in order (`ambiguous_boot_ids`). Only the most recent is the holder's. Any other address is another boot, and the fence covers all recorded ones.
If the most recent inherits the claim, the earlier ones become former paths, and are fenced if they write.

**Test.** `clients/replacement_after_address_change_leaves_original_unfenced.py` and six cases of `InitiatorClaimRulesTest`.

**Cost.** A machine that returns to an earlier address while it is not connected to the owner counts as another boot, as with [any new address](2840-a-replacement-on-the-partner-was-not-fenced.md).
A replacement that logs in only to the partner, while the original has a session on the owner, equals one machine that has changed its second address. The original's first address then still inherits the claim after a giveback.

**Open.** `clients/replacement_only_on_partner_is_overwritten.py` shows what is left, and is expected to fail.
