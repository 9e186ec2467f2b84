# A path that dropped large packets was never relayed

A model that had not written the code found it. With an MTU mismatch between a host and the owner, the host's writes waited without
a limit, although its path to the partner worked.

**Cause.** Each new connection's small handshake succeeded, and the client preferred any direct connection to the relay.

**Fix.** After the second timeout in a row, the direct path stays closed while a relay replaces it: for 4, 8 and then 16 times
`detection.host_timeout`. It opens at once if the relay ends.

**Test.** `tests/reproducers/clients/no_relay_on_mtu_black_hole.py` and
`tests/reproducers/clients/mtu_black_hole_to_owner_is_never_relayed.py`.

**Cost.** The first pause is 4.7 s in those scripts. While the fault lasts, each new try of the direct path costs one more timeout.
