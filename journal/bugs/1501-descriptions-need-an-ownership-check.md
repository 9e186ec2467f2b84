# A former owner described volumes wrongly

A model that had not written the code found two cases on an owner that was cut off.

**Symptom.** After a takeover and a resize, it reported the old size, and Linux shrank the device. It also reported the LUN of a mapping that the takeover
dropped. The next mapping got that LUN, and the host's write landed in another volume.

**Cause.** Identify Namespace, REPORT LUNS, INQUIRY and READ CAPACITY were answered from appended state, with neither the commit nor the ownership check that a read awaits.

**Fix.** Their responses wait for `HostOpcode::kConfirmState`, which is a read without data. A timeout alone would not do: a host can reconnect and scan
before the [isolation](1500-isolated-owner.md) is noticed.

**Tests.** `isolated_owner_shrinks_device.py`, `uncommitted_lun_reaches_another_volume.py`, `FormerOwnerReportsNoSizeBeforeItNoticesItsIsolation` and
`OwnerDescribesNoUnitWithoutProofOfOwnership`.

**Cost.** One ownership check for each of those commands.

**Left.** The partner has no such proof. It refuses Identify Namespace once the owner's heartbeats stop, and still answers READ CAPACITY, because Linux sets the size of a path to 0 if that fails.
