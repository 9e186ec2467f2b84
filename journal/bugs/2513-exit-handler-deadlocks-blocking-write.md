# A program hangs in `exit()`

A model that had not written the code found it.
It loads OpenSSL before the library, and a destructor joins a thread that is in `write()`. Before fb444bc8 such a program could
crash at its exit instead.

**Cause.** `client_thread.cc` stops without running the callbacks of pending requests.

**Fix.** The exit handler cancels all requests and `open_volume` calls before the loop ends. A request is either posted before that or refused.

**Test.** `tests/reproducers/clients/exit_handler_deadlocks_blocking_write.py`.
