# A new COMPARE AND WRITE is taken for a retry

A model that had not written the code found it. After a takeover or a new login, a command that equals the host's earlier
successful one gets HARDWARE ERROR instead of MISCOMPARE while the sector differs. It is still open.

**Cause.** The record of a successful command outlasts the acknowledgement of its status, an orderly logout and a handover.

**Fix.** None yet. Those three events could drop the entry. The record stays meanwhile, because the false miscompare that it
prevents is a wrong answer.

**Test.** `tests/reproducers/iscsi/new_compare_and_write_gets_hardware_error.py`, which is expected to fail.

**Cost.** None.
