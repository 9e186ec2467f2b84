# A standby reported an old size just after a freeze

A model that had not written the code found it.

**Symptom.** Identify Namespace waited in the socket of a frozen standby, and was answered with the size from before a resize.

**Cause.** The standby trusted the heartbeat and the mailbox record that it had read before the freeze.

**Fix.** After a tick that is late by half a heartbeat interval, a standby holds Identify Namespace and SCSI commands for two more intervals.

**Tests.** `resumed_standby_reports_old_size.py`.

**Cost.** Those commands wait 200 ms after a stall.

**Left.** A standby that is also cut off answers from its old view until it notices that the owner is silent.
