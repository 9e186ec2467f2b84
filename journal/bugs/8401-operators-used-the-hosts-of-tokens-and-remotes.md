# Operators used the hosts of tokens and remotes

**Found by** a model that had not written the code.

**How it showed.** An operator gave such a host an NQN or a mapping, or rotated its credential. That read snapshots as another token, wrote into an incoming replica, and stopped replications.

**Cause.** Only `host export` and `host set-group` refused these hosts.

**Fix.** `check_ordinary_host()` guards every change of a host and every mapping, and `host create` refuses both prefixes. For what 0.2.0 has stored, a pool refuses a remote every read, every initiator and every write outside a staging volume, and a manager deletes the host of a token that has an initiator. Unmapping and deleting stay possible, because they only revoke.

**Cost.** One more hash lookup for each request of a registered host; not measured.

**Tests.** `tests/cluster/test_reserved_hosts.py`; `operator_nqn_writes_unfinished_replica.py`, `remote_credential_reads_mapped_volume.py`, `operator_changes_remote_credential.py` and `operator_changes_hosts_of_tokens_and_remotes.py` in `tests/reproducers/manager`.
