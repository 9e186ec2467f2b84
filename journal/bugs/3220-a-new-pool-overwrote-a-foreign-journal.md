# A new pool overwrote a foreign journal

A model that had not written the code found it. A controller of a new cluster without managers started with the 0.1.0 journal of another
installation. It made no `journal.unidentified.1`, and the resync and later writes overwrote that installation's records.

**Cause.** `may_hold_foreign_records()` [assumed](2782-an-upgrade-needed-space-for-a-journal-copy.md) that a pool's first record holds a random
incarnation. The first two are a boundary and padding, with the same CRCs in every installation. The mailbox names one of them until a client's
session has been checkpointed. With managers, that takes about a second.

**Fix.** A position that only boundaries and padding precede identifies no journal.

**Test.** `tests/reproducers/store/new_pool_overwrites_foreign_journal.py`.
