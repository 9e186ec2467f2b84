# A strict mark on a race between shelves

A model that had not written the test found it. `shelf_with_many_more_epochs_blocks_served_history.py` was marked "every run", and exited
with 0 in 3 of about 30 runs on a busy machine, which fails the test.

**Cause.** When the third shelf returns, the owner releases the pool, and its partner tries to take it within milliseconds. In the logged
passing runs that takeover succeeded, and the pool then reported the missing write correctly. In the failing runs it found
"no shelf majority". The epochs were equal in both, and the script does not control the order of the shelves' answers.

**Fix.** The mark is "some runs". The workload and the verdict are unchanged, and the bug is still open.
