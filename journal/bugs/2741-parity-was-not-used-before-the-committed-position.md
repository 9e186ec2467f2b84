# Parity was not used before the committed position

A model that had not written the code found it. After a power loss of every machine, one sector of a write that the mailbox covered was
damaged on both log disks. The pool reported a gap, although the group's parity was intact.

**Cause.** Recovery tried the parity only if its chain had reached the committed position.

**Fix.** It also tries the parity at the end of a shorter chain.

**Test.** `tests/reproducers/journal/parity_ignores_committed_record.py`. `same_sector_damaged_on_both_log_disks.py` now requires the repair.
