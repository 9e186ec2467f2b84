# A replacement on the partner left the original unfenced

A model that had not written the code found it. A host with two storage networks was cut off. After a takeover or a move within the pair, its replacement
inherited the claim at once. The original returned and overwrote the replacement's write.

**Cause.** Any address on the other controller passed for the holder's other path, although the pool knew that path's address.

**Fix.** From feature level 4, another address than the recorded one is another boot. It waits for 10 s of silence, and the fence refuses both addresses of the original.
[The rules](../../docs/security.md#initiators-with-two-networks) are the same on both controllers.

**Test.** `clients/replacement_on_partner_leaves_original_unfenced.py` and `InitiatorClaimRulesTest`.

**Cost.** A machine whose second address changed while it was not connected to the owner waits up to 10 s after a takeover. It then [keeps its first address](2843-one-changed-address-failed-a-host.md) only if it had logged out.
