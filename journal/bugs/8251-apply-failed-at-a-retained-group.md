# `apply` failed at a group that had only deleted volumes

**Found** by a model that had not written the code. It created the volumes, and then failed at the group in every repetition.

**Cause.** The listings omit such groups and schedules, which keep their names.

**Fix.** The plan reads the deleted volumes. It deletes such a set if `--prune` names its kind, and is otherwise refused before any change.

**Cost.** One more listing.

**Tests.** `test_sets_of_deleted_volumes_are_replaced_only_with_prune`, `tests/reproducers/cli/apply_fails_after_group_is_deleted.py`.
