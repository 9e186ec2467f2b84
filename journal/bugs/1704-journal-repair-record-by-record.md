# A journal was repaired one record at a time

A model that had not written the code found it. With every other record missing in each journal, the pool was still offline after
60 s, and 4,908 records had been copied.

**Cause.** Each record took two new connections to the partner.

**Fix.** One read of 1 MiB repairs every record in it. Ending the loop early if the disk log is complete would not have helped a
pool without `journal.sync`.

**Test.** `tests/reproducers/journal/journal_repair_keeps_pool_offline.py`

**Cost.** A single damaged record costs a read of 1 MiB.
