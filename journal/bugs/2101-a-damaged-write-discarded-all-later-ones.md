# A damaged write discarded all later ones

A model that had not written the code found it. One bit of the owner's journal flipped, the partner was lost, and the owner restarted.
`--accept-data-loss` then discarded the 32 intact writes after the damaged one.

**Cause.** Sector checksums are in process memory. After a restart only the record's checksum remains, and the scan ended there.

**Fix.** The command replaces an acknowledged write whose payload is damaged with a lost write, whose range fails with `EIO`. The
replacement has the same CRC, so later records and the mailbox's positions stay valid, and the mirror and the disk log accept it.
No checksum verifies its header, so the data generation still rises.

**Test.** `tests/reproducers/manager/owner_restart_discards_writes_after_damaged_sector.py` and
`JournalDamageTest.AnAcceptedLossKeepsTheWritesAfterADamagedOne`.

**Cost.** One more scan of the journal per damaged write. All sectors of that write fail. A damaged header or command, or damage after
a power loss, still rolls back.
