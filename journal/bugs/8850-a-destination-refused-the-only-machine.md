# A move's destination refused the only machine of a host

**Found** by a model that had not written the code. It is a regression of the fix for clones (8801).

**Effect.** The destination refused an NVMe machine that had replaced the volume's writer, and a writer with `--allow-multiple-addresses` and another Host Identifier. The move waited without a bound.

**Cause.** `match_incoming_writers` took every claim for a running machine, and an unknown address for a different one.

**Fix.** An image has the client IDs of its stock writers. A machine is refused only if the writer has a session, and both addresses are known and differ. Otherwise its paths count after 15 s, and the writer can displace it.

**Cost.** The start or end of a stock writer's session ends the move's round. A clone gets the volume if the writer adds no path in those 15 s and has no session that has written, or uses
`--allow-multiple-addresses`, or if the source runs 0.2.0.

**Tests.** `DestinationAdmitsTheMachineThatHasReplacedTheWriter`, `DestinationAdmitsAnotherHostIdentifierOfAHostWithMultipleAddresses`, `moves/replacement_machine_blocks_move.py` and
`moves/varying_host_identifier_blocks_move.py`.
