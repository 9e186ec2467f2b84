# Group mappings followed outdated lists

**Found by** a model that had not written the code.

**How it showed.** A host that joined a group during `volume unmap --host-group` kept the volume. A request that was repeated after a loss of etcd mapped or unmapped a later member. No host could change its group while any volume was being copied.

**Cause.** Each request listed volumes or hosts once, and then sent unconditional commands. It took the names of an import for a cutover.

**Fix.** See [8450](../8450-group-mappings-derive-from-current-groups.md). A moving name that some pool lists is ignored, and any other is awaited. `host leave-group` unmaps the volumes of the pools that answer before it reports one that does not.

**Cost.** One more query for each mapping, one more command in each pool for a change of a host, and two for a change of a volume.

**Tests.** `test_group_changes_of_hosts_and_volumes_run_concurrently`, `test_host_that_leaves_its_group_loses_the_volumes_of_online_pools`; `concurrent_group_changes_keep_revoked_mapping.py`, `repeated_group_request_changes_later_member.py` and `move_blocks_host_group_changes.py` in `tests/reproducers/manager`.
