# `pair remove` does not wait with an older cluster file

A model that had not written the code found it. The operator's copy of the cluster file lacked a pair that the manager's had. `pair remove` returned
at once after the move of its last volume, the pair was stopped, and an idle gateway's next write got no reply. b565d36 has it too.

**Cause.** `remove_pair()` takes a pair for lost if the command's own file lacks it.

**Fix.** The command always waits, so the removal of a lost pair takes 6 s longer too.

**Test.** `tests/reproducers/clients/pair_remove_with_older_cluster_file_strands_gateway.py`.
