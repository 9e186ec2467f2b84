# An accepted loss trusts a damaged length

A model that had not written the code found it. One byte of the last write's length was damaged in the only journal, so 4 KiB became 196 KiB.
`--accept-data-loss` made the 48 blocks after the write unreadable, which held checkpointed data. b565d36 rolls back to before the write, and keeps them.

**Cause.** `has_wrong_header_byte` in `src/ha/recovery/record_evidence.cc` computes the payload's part of the checksum once, with the damaged length, so no
other value of a length byte can match. `try_skip_damaged_write` confirms a length through the next header, but not for the last acknowledged record.

**Fix.** None yet. For the bytes of `length`, the search could call `JournalCopy::compute_crc` with each consistent candidate, as `has_flipped_bit` does.

**Test.** `tests/reproducers/admitted/damaged_length_destroys_other_data.py`, which is expected to fail.
