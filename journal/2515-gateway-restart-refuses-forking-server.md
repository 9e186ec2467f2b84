# A gateway restart refuses a forking server

A model that had not written the code found it.
On a shared volume, its workers get EPERM. 6aebf492 caused it, and stays, because it prevents a lost write.

**Cause.** `reconnect_guard.cc` takes every child of a listening process for a proxy.

**Fix.** None yet.

**Test.** `tests/reproducers/clients/gateway_restart_refuses_forking_server.py`, which is expected to fail.
