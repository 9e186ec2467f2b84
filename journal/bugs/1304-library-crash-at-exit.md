# The library crashed its program at exit

Found by a model that had not written the code. A program with a global `Cluster`, or one that called `exit`, died with SIGSEGV in 18 of 150 runs while a controller was down.

Cause: OpenSSL's exit handler freed its locks while the library's thread was reconnecting.

Fix: the library sets `OPENSSL_INIT_NO_ATEXIT` when it is loaded, which precedes the program's own use of OpenSSL. A program that uses OpenSSL and only then loads
the library with `dlopen` must destroy its `Cluster` before it exits.

Test: `tests/reproducers/clients/library_crashes_at_exit.py`, with 0 crashes in 150 runs of each variant. Cost: none.
