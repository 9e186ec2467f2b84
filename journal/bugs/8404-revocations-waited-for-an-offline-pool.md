# Revocations waited for an offline pool

**Found by** a model that had not written the code.

**How it showed.** With an unrelated pair offline, the hosts of revoked tokens ended one at a time, 6.6 s apart. A revocation that had failed for that reason was undone by a restore or an outage of etcd.

**Cause.** The request returned before it deleted any host or wrote any mailbox, and the background job waited for the offline pool after each host. Only etcd and the pools remembered a revocation.

**Fix.** All deletions are committed first, and distributed together, beside the record and the mailboxes. Each manager keeps the revocations that it has seen in a file, checks it last, and writes lost ones back to etcd.

**Cost.** One file in the directory of each manager. A manager that never saw the revocation, or is reverted with its disk, still accepts the token if etcd and the pools that it asks lack it too. Asking a majority of the pools would narrow that, but not for a revocation that reached fewer than half, and would end the use of tokens in the outages for which `takeover` needs them.

**Tests.** `tests/cluster/test_revocations.py`; `tests/reproducers/manager/revoked_tokens_write_while_another_pair_is_offline.py`.
