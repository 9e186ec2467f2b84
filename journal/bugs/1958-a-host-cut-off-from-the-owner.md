# A host that was cut off from the owner waited for 17 s

A model that had not written the code found it.

**Symptom.** An NVMe host whose packets to the owner were dropped paused for over 15 s, although it reached the partner.

**Cause.** The pool waited 15 s for any lost path, so that Linux's reconnect delay would not move it.

**Fix.** It waits only 2 s for a path that has become silent while it was open.

**Tests.** `nvme_host_cut_from_owner_waits.py`.

**Cost.** A shorter network outage of one host moves the pool.

**Left.** A path that is reset and then refused still takes 15 s. If another host reaches only the owner, the host waits without limit, as
`nvme_hosts_reach_different_controllers.py` shows. That needs a partner that forwards I/O.
