# Deleted volumes lost their groups and schedules

**Found** by a model that had not written the code. Reusing the name of a schedule removed it from a deleted volume, or gave two pools one name, and a move then pruned by the wrong `--keep`. A move of a group left its deleted member behind.

**Cause.** Only volumes in service counted as members.

**Fix.** A group or schedule keeps its name while it has a deleted volume, and can be deleted meanwhile. A move includes the deleted members, and is cancelled if it would leave one behind or merge two sets. Copies of a schedule that 0.2.0 has merged count with the highest `--keep` and `--lock`.

**Cost.** Reusing such a name needs `group delete` or `schedule delete` first. Deleting a member during a move cancels the move.

**Tests.** `CatalogRulesTest.DeletedVolumeKeepsTheNamesOfItsSetsUntilTheyAreDeleted` and `ImportMergesNoSetAndRepeatsNoUuid`, `ProtectedMoveTest.MemberThatIsDeletedDuringTheMoveKeepsItsGroup`, `tests/reproducers/catalog/group_move_strands_deleted_member.py`.
