# A delayed zeroing was dropped because of a request with another range

A model that had not written the code found it. The gateway acknowledged a delayed write-zeroes without applying it. 8a6f83a2 caused it.

**Cause.** The digest reduced the range to a CRC-32C, and the data half was equal for all trims and zeroings.

**Fix.** The digest is the XXH3-64 of the offset, the length and the data's XXH3-64. Two different writes collide with a chance of 2^-64.

**Test.** `tests/reproducers/clients/delayed_zeroing_is_dropped_for_another_range.py`.
