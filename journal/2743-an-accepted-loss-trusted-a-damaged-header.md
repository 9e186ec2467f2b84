# An accepted loss trusted a damaged header

A model that had not written the code found it. Two bits of a write's volume offset were damaged in the only journal.
`--accept-data-loss` made the range at the damaged offset unreadable, which held intact data.

**Cause.** One checksum covers the header and the payload. Only a single flipped bit was recognized as damage of the header.

**Fix.** A header is not trusted if another value of any one byte gives the record its checksum. The pool then rolls back to before that write.

**Test.** `tests/reproducers/admitted/damaged_last_header_destroys_other_data.py`.

**Not fixed.** Damage to several bytes that leaves the header plausible. Some value of any four bytes matches every checksum, so a wider
search would take damaged payloads for damaged headers, and discard the intact writes after them. A checksum of the header alone needs a new record format.
`two_damaged_header_bytes_destroy_other_data.py` is expected to fail.
