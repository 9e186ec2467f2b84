# A retried write that exceeded the socket's buffer landed late

A model that had not written the code found it. The client sent the rest of the payload after its retry on a second gateway, and the original undid a later write.

**Cause.** A write got its times when its payload was complete. The gateway had discarded the retry's report by then.

**Fix.** A write gets its times with its header, and holds back the gateway's published progress from then on.

**Test.** `tests/reproducers/clients/large_retried_write_lands_late.py`.

**Cost.** While a client stalls within a payload, the peers report their writes to its gateway.
