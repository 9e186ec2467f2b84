# Nodes listened on one address of their name

A model that had not written the code found it. With an A and an AAAA record for each machine, a host without IPv6 could not attach.

**Cause.** A listener bound only the first address that worked.

**Fix.** It binds each address of the name that the machine has. NVMe and iSCSI targets announce one address, and keep to it.

**Test.** `tests/reproducers/daemon/dual_stack_names.py`.

**Cost.** A node with a name now listens on more addresses, so a firewall must cover each.
