# A frozen etcd member leaves a replacement incomplete

A model that had not written the code found it. One of five etcd members was frozen while another started with an empty directory,
which exited after 30 s. A restarted manager then refused requests, also after the frozen member had resumed. The fix of 2063 caused it.

**Cause.** Without TLS, `check_member_is_replaceable` only opens a TCP connection, which a frozen member's kernel accepts. The emptied
member's ID is removed, etcd refuses the addition, and managers refuse a cluster with fewer members than the cluster file.

**Fix.** Every other member must answer a request.

**Test.** `tests/reproducers/manager/paused_etcd_member_leaves_replacement_incomplete.py`.
