# The console refused a sign-in while every pool was offline

A model that had not written the code found it.

**Cause.** A named token needs an answering pool, except on the routes for recovery. `/v1/session` was not one of them.

**Fix.** It is one now.

**Test.** `tests/reproducers/manager/console_login_fails_while_pools_are_offline.py`.

**Cost.** None.
