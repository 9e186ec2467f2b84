# The library crashed at exit if OpenSSL was initialized first

A model that had not written the code found it. A program that loaded the library with `dlopen` died in its exit handlers.

**Cause.** OpenSSL had already registered the handler that frees its locks.

**Fix.** If libcrypto was loaded first, the library stops its threads in an exit handler of its own.

**Test.** `tests/reproducers/clients/library_loaded_after_openssl_crashes_at_exit.py`.

**Cost.** In such a program, an exit handler from before the `dlopen` gets `kFailedPrecondition`, and releases no claim.
