# Retired LUNs were released under a logged-in host

A model that had not written the code found two triggers: a logout from the owner while the partner was down or cut off, and an NVMe disconnect of a host that also used iSCSI.

**Symptom.** A stale device's write landed in the next volume that got its LUN. Another such model found that the same release let a volume move away from an
NVMe or iSCSI host that had disconnected one path and was reconnecting the other.

**Cause.** The pool had one flag for each host, which the final close of either protocol cleared. The owner sent that close when it knew of no path,
and so took an unknown path for a logout.

**Fix.** At feature level 4 the journal has `StockLogins`: for each protocol, the controllers that a host has logged in to and not out of. Only a logout from a controller
clears its bit. LUNs are released only when no iSCSI bit is set, and the host's volumes can move only when none is.

**Tests.** `logout_of_one_portal_releases_retired_lun.py`, `nvme_disconnect_releases_iscsi_luns.py`, `move_under_reconnecting_stock_host.py` and `LunIsNotReusedBeforeALogoutFromBothControllers`.

**Cost.** One record for each change. A host whose session with a dead controller is lost keeps its volumes from moving until that controller is back, or they are unmapped.

**Left.** The owner learns of a login to the partner from a heartbeat, so it misses one if the partner dies within that interval.
