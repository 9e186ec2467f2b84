# A gateway restart refuses a forking server

A model that had not written the code found it.
On a shared volume, its workers get EPERM. 6aebf492 caused it.

**Cause.** `reconnect_guard.cc` takes every child of a listening process for a proxy.

**Fix.** A child relays only if it holds a connected socket with an address, as an accepted one has. Otherwise the replies that it has read
count as read. A worker that also holds a network connection still counts as a proxy, because nothing shows that it relays nothing.

**Test.** `tests/reproducers/clients/gateway_restart_refuses_forking_server.py`.

**Open.** `clients/killed_network_worker_blocks_later_workers.py` shows what is left, and is expected to fail.
