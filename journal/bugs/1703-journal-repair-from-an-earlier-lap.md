# Journal repair took a sector of an earlier lap

A model that had not written the code found it. In an unencrypted pool whose host sectors end with their own CRC-32C, 19 of 100
reads returned another sector's old data.

**Cause.** The repair read all three log disks and the partner, and accepted the first bytes with the right CRC. A copy that never
got the record holds an earlier lap there, and all such sectors have one CRC.

**Fix.** A copy counts only if it has the header of that record or of the next one. Requiring the record's own header was
rejected: damage to that header in the only other copy would have lost a sector that is intact.

**Test.** `tests/reproducers/disks/journal_repair_accepts_stale_sector_with_equal_crc.py`

**Cost.** A repair reads up to two records more. A copy that ends inside the record still passes on its header and the CRC.
