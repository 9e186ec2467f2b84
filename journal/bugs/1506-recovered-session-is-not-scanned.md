# A volume that was mapped during a takeover hung after the giveback

A model that had not written the code found it with a Linux guest.

**Symptom.** The LUN never appeared on the recovered session. The giveback proceeded after 60 s, and the volume's I/O hung without a bound.

**Cause.** open-iscsi scans only after a first login, and the target announced no change on a new nexus. The path probe expired although the host had never addressed the LUN.

**Fix.** A session that has sent no REPORT LUNS after 1 s gets the asynchronous message. For a host that checks all of its LUNs on the owner, a LUN that it has never
addressed on the partner keeps that path probing without a timeout.

With only those two changes, a slow guest still paused for over 40 s: the giveback came before multipathd had added the new path. Checks had counted as regular only
within 10 s of a unit's very first TEST UNIT READY, so a host with a slow udev got the timeout of 15 s. Now any two consecutive checks count.
A host that has scanned a LUN but needs over 60 s to add its path still pauses until it has. A guest on an overloaded machine did.

**Tests.** `ChecksThatBeginLongAfterTheScanCountAsRegular`, `volume_mapped_during_takeover_hangs_after_giveback.py`, `OnlyASessionThatListsNoLunsIsAskedToScan` and
`AUnitThatTheHostChecksOnlyOnTheOwnerVetoesAHandoverWithoutTimeout`.

**Cost.** One scan for each recovered session.
