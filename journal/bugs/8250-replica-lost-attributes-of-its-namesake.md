# A replica lost its schedule when another member took its name

**Found** by a model that had not written the code. Within one interval, `data` and `new` were removed, and `new` was renamed to `data` and added. The destination silently lost the locked schedule and the mappings of `data`.

**Cause.** The image replaced two members, and inherited only from the one with its UUID.

**Fix.** It inherits from the member whose group, schedules, labels and mappings include the other's, preferring the one with its name. If neither does, the commit is refused with the reason. A merge was rejected: a volume has one group, and a union can exceed the limits of a volume.

**Cost.** Such an update waits for an operator. Attributes are compared by name, so the options and limits of the chosen member apply.

**Tests.** `ReplicaAttributesTest.ImageThatReplacesTwoMembersLosesNoAttribute`, `tests/reproducers/replication/renamed_member_drops_schedule_of_replaced.py`.
