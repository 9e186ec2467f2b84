# Fenced sessions locked out new hosts

A model that had not written the code found it.

**Symptom.** After 17 takeovers and givebacks with 250 NVMe hosts, no further host could connect.

**Cause.** Each ownership change left one fenced session for each host and restarted its expiry, and a host could evict only its own.

**Fix.** A full table first evicts a fenced NVMe or iSCSI session, which no client can resume.

**Tests.** `fenced_sessions_lock_out_new_host.py`.

**Cost.** None.
