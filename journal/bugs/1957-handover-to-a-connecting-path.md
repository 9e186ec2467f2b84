# A handover used a path that was still connecting

A model that had not written the code found it.

**Symptom.** `rolling-restart` paused a Linux host with DH-HMAC-CHAP and several queues for 18 s.

**Cause.** A path counted from its first I/O queue on. Once it was optimized, the target paused a new queue before its last authentication command,
and closed the association after 1 s without ANA events.

**Fix.** A path is `probing` while its host adds queues, and that timeout starts afterwards. A paused queue still answers Fabrics commands.

**Tests.** `handover_to_connecting_path_stalls.py` and `PathThatIsStillAddingQueuesDelaysAHandover`.

**Cost.** A planned operation waits up to 3 s for a host that announces more queues than it connects and enables no ANA events.
