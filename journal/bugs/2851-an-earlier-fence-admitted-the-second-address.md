# A fence from b565d36 admitted the second address

A model that had not written the code found it. b565d36 fenced a replaced host with two networks. After the upgrade and a takeover, that host overwrote its replacement's write from its second address.

**Cause.** That release never recorded the address, so it looked like a new boot. A fence of every address [refused the holder](2842-an-earlier-fence-refused-the-holder.md).

**Fix.** Once the pool has recorded the holder's addresses on both controllers, such a fence refuses every other address on the controller that never saw the fenced boot.

**Left.** Until then, or if the fenced machine connects to the partner while the holder writes, its second address equals a path of the holder in all that the pool sees.
Refusing it would refuse the holder. Nor does the fence cover it if the holder is a gateway or has one network.

**Test.** `clients/earlier_boot_fence_admits_second_address.py`, also with `--nvme`, and `InitiatorClaimRulesTest`.

**Cost.** While such a fence stands, a further new address that first writes through that controller gets Reservation Conflict, because it cannot be told from the fenced machine's. `volume unfence` admits it.

**Open.** `clients/earlier_boot_fence_admits_early_return.py` and `clients/earlier_boot_fence_admits_partner_login.py` show what is left, and are expected to fail.
