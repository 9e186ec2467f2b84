# One changed address failed a host at its next takeover

A model that had not written the code found it. A host with two networks got a new address on one of them. After a takeover, its writes got Reservation Conflict.

**Cause.** The fence of its former boot covered the unchanged address.

**Fix.** Each controller reports an ID of a path's last orderly logout, and the owner journals it with the partner's address. A fence stops covering
that address once it is the new holder's only partner path and has logged out since the fenced boot last used the owner.

Without a logout, no node can tell these histories apart, so the fence stays:

1. One machine loses its connections, and returns with a new first address.
2. One machine is cut off, and returns only to the partner with its queued writes. Its replacement reaches only the owner.

**Test.** In `clients`: `one_changed_address_fails_host_at_takeover.py`, `changed_partner_address_fails_host_at_giveback.py` and, for the second history,
`original_on_partner_overwrites_replacement.py`. `InitiatorClaimRulesTest` has the table.

**Cost.** History 1 needs `volume unfence`, which b565d36 did not. So does a logout that the controller has forgotten in a restart.
`address_change_without_logout_fails_host.py` and `partner_address_change_without_logout_fails_host.py` show that, and are expected to fail.
