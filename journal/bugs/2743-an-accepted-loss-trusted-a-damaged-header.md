# An accepted loss trusted a damaged header

A model that had not written the code found it. Bits in one or two bytes of a write's volume offset were damaged in the only journal.
`--accept-data-loss` made the range at the damaged offset unreadable, which held intact data.

**Cause.** One checksum covered the header and the payload, so damage of a plausible header looked like damage of the payload. A search for one
wrong byte missed wider damage, and cannot be widened: some value of any four bytes matches every checksum.

**Fix.** From feature level 4, a write's header has a 24-bit checksum of its own, in the bits that its reserved space leaves unused.
Only a header that matches it becomes a lost write, whether or not it is the last. Otherwise the pool rolls back to before that write.

**Test.** `HeaderChecksumTest`, and `damaged_last_header_destroys_other_data.py` and `two_damaged_header_bytes_destroy_other_data.py` in `tests/reproducers/admitted`.

**Cost.** One more CRC32C of 60 bytes for each write. A damaged write from before the pool reached level 4 has no such checksum, so an
accepted loss rolls back to it, as in b565d36. Random damage matches the checksum once in 2^24 cases.
