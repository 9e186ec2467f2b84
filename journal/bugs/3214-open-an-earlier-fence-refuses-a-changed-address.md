# Open: a fence from b565d36 refuses the holder's changed address

A model that had not written the code found it. b565d36 had fenced a host's first address on one controller. After the upgrade and a takeover, the host logged out
of both controllers and changed its address on the other. Its writes got Reservation Conflict.

**Cause.** Such a fence [refuses every address but the recorded one](2851-an-earlier-fence-admitted-the-second-address.md) there. This is that fix's cost.

**Not fixed, and not tried.** The fence could admit an initiator whose other path has the holder's recorded address.

**Test.** `tests/reproducers/clients/earlier_boot_fence_refuses_changed_address.py`, which is expected to fail.
