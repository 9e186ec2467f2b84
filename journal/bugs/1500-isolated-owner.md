# An isolated owner kept its stock hosts

A model that had not written the code cut the owner off from its partner and the shelves, and left its portals reachable.

**Symptom.** The partner took over in under a second, but the former owner stayed optimized and answered keep-alives. Linux paused for 32 s again
and again over NVMe, and for 77 s over iSCSI.

**Cause.** An owner stopped serving only when a shelf or the partner told it to.

**Fix.** `RequestRouter::update_isolation` treats an owner without a shelf majority and without its partner's heartbeats as not serving, for stock hosts only.
It keeps the epoch, so it resumes if nobody has taken the pool. The new session of a host fences the old one, which orders retries after the originals.

NVMe associations are still accepted, as inaccessible. Refusing them would make Linux delete its last path after `ctrl_loss_tmo`, and fail all I/O.
An association that has submitted nothing also outlasts the loss of the pool. Linux ignores a close while it connects, which had cost it that path for 1 to 2 minutes.

**Tests.** `isolated_owner_stays_optimized.py`, `isolated_former_owner_holds_iscsi_io.py`, `close_during_connect_loses_path.py`, `test_linux_isolation.py`,
`test_linux_iscsi_isolation.py`, and `IsolatedOwner*` in both `failover_test.cc`.

**Cost.** A host reconnects after an isolation of over 4 s even if no takeover has happened. The iSCSI pause at a takeover is now 4.3 s, and 4.8 s with Linux.
