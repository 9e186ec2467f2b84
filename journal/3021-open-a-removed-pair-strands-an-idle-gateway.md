# Open: a removed pair strands an idle gateway

A model that had not written the code found it. `volume move` moved a pair's last volume. `pair drain` and `pair remove` returned, and the pair was
stopped, all within 5 s. The idle gateway's next write got no reply. b565d36 has it too.

**Cause.** An idle client asks the source for its volume's location every 5 s. `drain_pair()` waits for that only if it has moved a volume itself, and
a client never asks a manager again.

**Not fixed, and not tried.** `pair drain` could always wait, or `pair remove` could.

**Test.** `tests/reproducers/clients/pair_removal_strands_idle_gateway.py`, which is expected to fail.
