# Hosts sent the manager's fields

**Found by** a model that had not written the code.

**How it showed.** A host deleted a token with the `success_record` of `release_claims`. Another activated a move before its commit, so that two pools listed the volume.

**Cause.** The pool checked only the operation of a command. The move ID was the only proof of a commit, and the listing of standby mappings revealed it.

**Fix.** `check_sender_command()` rebuilds a command from the parts that a host or a remote may send, and refuses it if anything is left, so a new field is refused by default. The listing omits the move ID, and only a host that is mapped to one of the images can activate. Both are checks at admission, so no replay changes.

**Cost.** One copy of each host command. A mapped host that also has a token can still read the ID from `move list`. A value that only the commit reveals would close that, but the gateways of 0.2.0 could not send it.

**Tests.** `tests/cluster/test_reserved_hosts.py`; `manager/host_stores_manager_record.py` and `manager/host_activates_uncommitted_move.py` in `tests/reproducers`.
