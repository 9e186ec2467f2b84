# A removed pair stranded an idle gateway

A model that had not written the code found it. `volume move` moved a pair's last volume. `pair drain` and `pair remove` returned, and the pair was
stopped, all within 5 s. The idle gateway's next write got no reply. b565d36 has it too.

**Cause.** An idle client asks the source for its volume's location every 5 s. `pair drain` waits for that only if it has moved every volume itself.

**Fix.** `pair remove` waits too, after the removal, when no move can be left. That also covers a failed drain that `volume move` completes.
The manager's API does not wait, so its caller must.

**Test.** `tests/reproducers/clients/pair_removal_strands_idle_gateway.py`.

**Cost.** `pair remove` takes 6 s longer.
