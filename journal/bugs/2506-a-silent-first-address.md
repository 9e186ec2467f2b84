# A name's silent first address hid the others

A model that had not written the code found it. A host whose IPv6 packets were dropped never reconnected over IPv4.

**Cause.** A stream went to the next address only after an error. The caller's timeout ended it first, and the next stream started
at the first address again.

**Fix.** While a name has other addresses, the first attempt gets 250 ms, and each further one 250 ms more. Silent addresses take
turns, so a slow one still connects.

**Test.** `tests/reproducers/daemon/filtered_first_address.py`.

**Cost.** Each connection waits 250 ms for a silent first address.
