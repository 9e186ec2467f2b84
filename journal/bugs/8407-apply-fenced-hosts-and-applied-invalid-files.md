# `apply` fenced hosts, and applied parts of invalid files

**Found by** a model that had not written the code.

**How it showed.** A host that had a volume in both the old and the new file got EPERM when its group was renamed, or replaced by a mapping by name. An unknown controller or a weight above 10000 failed only after earlier changes.

**Cause.** The change of a group unmapped its volumes, and a later step mapped them again. The plan checked neither value.

**Fix.** If a host keeps a volume, the plan unmaps the others one by one, and changes the group with `keep_mappings`. Mapping first would not do, because a new group does not exist before it has a host. The plan checks controllers, weights and reserved host names.

**Cost.** A controller is checked against the cluster file of the command, so a draining pair is still refused only at its step.

**Tests.** `test_host_that_keeps_a_volume_is_not_fenced`, `test_invalid_file_changes_nothing`; `apply_fences_host_that_keeps_its_mapping.py` and `invalid_file_is_partly_applied.py` in `tests/reproducers/cli`.
