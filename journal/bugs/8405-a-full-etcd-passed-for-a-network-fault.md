# A full etcd passed for a network fault

**Found by** a model that had not written the code.

**How it showed.** At its space quota every change failed with "etcd was interrupted", `status` was clean, and `token revoke` left the token working.

**Cause.** Every error of etcd counted as an interruption, whose text was dropped.

**Fix.** The quota error is returned at once, and is reported by `status` and `PairstoreEtcdFull`. A revocation and the deletions of its hosts then go directly to the pools, from which etcd catches up once it has space.

**Cost.** After such a revocation, a manager that restarts cannot catch up until etcd has space. Other revocations, such as `host delete` and `volume unmap`, still need space in etcd.

**Tests.** `test_token_is_revoked_while_etcd_is_full`; `tests/reproducers/manager/full_etcd_is_reported_as_network_fault.py`.
