# A close with an unread write reply counts as idle

A model that had not written the code found it. A client of a shared volume closed without reading a write's reply, reconnected
and resent the write over another host's. It is still open, as in b565d36.

**Cause.** `was_idle` in `reconnect_guard.cc` ignores `may_repeat_write`.

**Fix.** None yet. Replies are confirmed only once a second, so using that flag alone would also refuse clients that had read
their last reply.

**Test.** `tests/reproducers/clients/unread_reply_at_close_admits_resent_write.py`, which is expected to fail.

**Cost.** None.
