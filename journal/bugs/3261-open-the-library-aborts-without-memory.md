# Open: the library aborts when an allocation fails

A model that had not written the code found it. A program lowered `RLIMIT_DATA` to 1 MiB, started 200 writes of 8 MiB, and aborted.

**Cause.** Nothing catches `std::bad_alloc`.

**Not fixed, and not tried.**

**Test.** `tests/reproducers/clients/library_aborts_without_memory.py`, which is expected to fail.
