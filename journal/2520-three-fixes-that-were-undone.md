# Three fixes that were undone

A model that had not written them found that each caused a new bug. The entries of the original bugs describe their present state.

| Fix | New bug | What it needs | Test of the new bug |
|---|---|---|---|
| 126fd5eb, an emptied etcd member rejoins | A second instance removed the running member. With another member down, the removal succeeded and the addition failed, which stopped restarted managers. | Remove only if the address is local and silent and all others answer, and resume the addition | `second_etcd_instance_removes_running_member.py`, `failed_etcd_replacement_stops_managers.py` |
| 763e5e30, `pair remove` frees a lost pair's names | It freed the name of a copy in an offline source, so two pools held one name | Free names only if every pool answers | `pair_removal_releases_name_of_retained_copy.py` |
| 03fc6372, a foreign journal of 0.1.0 is copied before it is overwritten | An existing copy kept the mirror stale after the right journal was restored | A free name for each copy, which [it now has](bugs/2104-a-foreign-0-1-0-journal-was-overwritten.md) | `test_foreign_journal_is_not_replayed` |
