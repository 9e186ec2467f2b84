# `apply` made a kept mapping read-only

**Found** by a model that had not written the code. A host with a read-write mapping in both files joined a group whose former mapping was read-only, and its gateway got EPERM.

**Cause.** The change of the host's group applied the group's outdated options.

**Fix.** `keep_mappings` keeps the options too. The plan sets it in this case, and changes the host's other mappings in steps of their own. Widening the group's mapping first was rejected, because hosts that leave the group could briefly write.

**Cost.** None.

**Tests.** `test_joining_a_read_only_group_narrows_only_unlisted_mappings`, `tests/reproducers/cli/apply_narrows_mapping_of_host_that_keeps_it.py`.
