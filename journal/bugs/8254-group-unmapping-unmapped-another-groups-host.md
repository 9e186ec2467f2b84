# A group unmapping unmapped a host of another group

**Found** by a model that had not written the code. `volume unmap --host-group` beside `host set-group` left the host without the volume of its new group, and its gateway got EPERM.

**Cause.** The first pass assumed no group for each host of an outdated member list.

**Fix.** `revoke_group_mapping()` applies an assumed group only while the host has the group with which it was read.

**Cost.** None.

**Tests.** `tests/reproducers/manager/group_unmapping_unmaps_host_of_other_group.py`.
