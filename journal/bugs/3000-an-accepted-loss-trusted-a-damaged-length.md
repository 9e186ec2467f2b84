# An accepted loss trusted a damaged length

A model that had not written the code found it. One byte of the last write's length was damaged in the only journal, so 4 KiB became 196 KiB.
`--accept-data-loss` made the 48 blocks after the write unreadable, which held checkpointed data. b565d36 rolls back to before the write, and keeps them.

**Cause.** The search for one wrong header byte computed the payload's part of the checksum once, with the damaged length, so no other value of a
length byte could match. The next header confirms a length, but the last acknowledged record has none.

**Fix.** The header checksum of [2743](2743-an-accepted-loss-trusted-a-damaged-header.md) replaced that search, and covers the length.

**Test.** `tests/reproducers/journal/damaged_length_destroys_other_data.py`.
