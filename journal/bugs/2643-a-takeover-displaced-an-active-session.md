# A takeover displaced an active session

A model that had not written the code found it. Short jobs kept a host at its session limit. After a takeover, one of them displaced the
session of the host's busy gateway, whose write failed.

**Cause.** A takeover makes all sessions equally recent, and the lowest client ID was displaced first.

**Fix.** Fenced sessions go first. Among equally recent ones, writers go last, and a displaced writer [keeps its
results](2642-an-expired-session-failed-writes.md).

**Test.** `tests/reproducers/clients/takeover_displaces_active_session.py` and `SessionTableTest`.

**Cost.** None.
