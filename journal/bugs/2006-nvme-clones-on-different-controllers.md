# Open: clones on different controllers write in turns

A model that had not written the code found it. An original with a path only to one controller, and its clone with a path only to the other,
write in turns across takeovers. They have one NQN and Host Identifier.

No node can tell these histories apart:

1. One machine connects to controller A from address 1 and to controller B from address 2, and writes through the owner.
2. One machine makes the first connection, and its clone the second.

Every PDU and every address is equal. Waiting adds no evidence, and refusing or fencing address 2 fails every host with two storage networks
at its first takeover. Subnets prove nothing either, because one machine can have two interfaces in one subnet.
A challenge would be evidence: a host that retries a bounced write on its other path owns both. But it needs a write while both controllers
run. A host that connects its second path, idles until the owner crashes and then writes has offered none, and nor has the clone.
The only safe answer is thus a refusal until an operator declares the address, which gives every idle host with two networks an error at a takeover.

Once either machine reaches the other's controller, the pool [fences the one that lost the claim](2000-a-former-path-took-its-claim-back.md).

With `--process`, a new process in a memory clone states the holder's machine ID, boot ID and address, as a second gateway of the holder does.

Test, expected to fail: `tests/reproducers/clients/nvme_clones_write_in_turns.py`.
