# `pool create` accepted controllers with different keys

A model that had not written the code found it. Each pool got its home owner's key, and the runbook's remedy then overwrote the
only key of the other pool.

**Cause.** Nothing compared the two key files.

**Fix.** A controller reports a fingerprint of its key, which is a wrapped key of zeros. `pool create` refuses two different ones.
The runbook keeps a copy before it replaces a key.

**Test.** `tests/reproducers/cli/pool_create_accepts_different_keys.py`

**Cost.** None. Controllers of earlier releases report no fingerprint, and are not compared.
