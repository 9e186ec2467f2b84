# An upgrade needed space for a journal copy

A model that had not written the code found it. A 0.1.0 controller whose mirror was stale was upgraded, and its file system had no room
for a second journal. It refused each resync, and left an incomplete `journal.unidentified.1`.

**Cause.** No mailbox record lists a stale mirror's journal, and a 0.1.0 journal has no pool UUID. So the controller could not tell its
own from another installation's, and copied it before a resync overwrote it.

**Fix.** The records identify the journal. The mailbox names the position at which the disk log took over from the mirror, and its CRC
depends on the random incarnation in the record of the pool's first session. A ring with a record that ends there, at the checkpoint or at the committed position
is not copied. Nor is a ring of zeroes.

**Test.** `tests/reproducers/store/upgrade_needs_space_for_journal_copy.py`. `test_unidentified_journal.py` shows that a foreign journal is still copied.

**Cost.** None.

**Not fixed.** If the partner writes and then restarts while the mirror is stale, the mailbox names no position that the journal has. It then equals a foreign one,
and skipping the copy would overwrite another installation's writes. `upgrade_after_partner_restart_needs_journal_copy.py` is expected to fail.
