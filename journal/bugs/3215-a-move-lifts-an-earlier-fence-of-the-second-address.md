# A move lifted the earlier fence of a second address

A model that had not written the code found it. b565d36 had fenced a replaced host with two networks, and the upgraded pool had recorded both addresses of the
replacement. After a move to another pair, the fenced machine overwrote the replacement's write from its second address.

**Cause.** The fence [covers that address](2851-an-earlier-fence-admitted-the-second-address.md) only while the holder has a partner path, which `import_volume()` clears.

**Fix.** `import_volume()` first stores the holder's boot IDs in the fence's `holder_boot_ids`, from feature level 4. The fence uses them while the holder has no recorded partner path.

**Test.** `tests/reproducers/clients/move_lifts_earlier_fence_of_second_address.py`, also with `--nvme`. It also checks that the holder still writes.

**Cost.** A holder that reaches the other pair from other addresses cannot be told from the fenced machine. If it first writes through the controller that the fence covers,
it gets Reservation Conflict until `volume unfence`.
