# A move and a move back fenced a host's only machine

A model that had not written the code found it. An iSCSI or NVMe machine reaches each pair from another address. It wrote after a move, and got Reservation Conflict once the volume had moved back.

**Cause.** The destination compared its address with the one that the source had seen, and fenced that as an earlier boot.

**Fix.** Addresses are compared only within a pair. In another pair, the first address inherits the claim, and the earlier one becomes a
[former path](2000-a-former-path-took-its-claim-back.md).

**Test.** `clients/move_back_fences_rightful_initiator.py`, also with `--nvme`.

**Cost.** An original that writes only in one pair and a clone that writes only in the other send what one machine would, and neither is fenced.
Each must have logged out before each move, so neither has a write to resend.
