# A deallocation of over 512 GiB failed

A model that had not written the code found it.

**Symptom.** Dataset Management for a whole volume of 1 TiB got a final error.

**Cause.** A command could become at most 512 requests of 1 GiB.

**Fix.** It runs in batches of that size. The end of its queue or session ends it.

**Tests.** `large_deallocate_is_refused.py`.

**Cost.** None.
