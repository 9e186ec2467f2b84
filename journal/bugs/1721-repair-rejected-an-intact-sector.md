# Repair rejected an intact sector

A model that had not written the code found it. With a damaged sector in the owner's last write, and a damaged header of that
record in the partner's journal, a read failed. The check of adjacent headers had introduced this.

**Cause.** The last record has no next header.

**Fix.** Only a sector that matches by CRC32C needs a header. XXH3, from feature level 4, is evidence enough.

**Test.** `tests/reproducers/journal/repair_rejects_intact_sector_behind_damaged_header.py`

**Cost.** Below level 4, that double fault still fails the read.
