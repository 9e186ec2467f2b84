# A move does not carry the processes of a writer

A model that had not written the code found it. It is still open, and b565d36 has it too. No acknowledged write is lost.

- A library process that exits before it has followed a move keeps the claim, so other hosts are refused.
- One that has followed and exits releases the claim, even if another process of its machine has yet to follow. The next host's attach
  fences that process.

**Cause.** Library processes of one machine are one writer. The destination knows only those of its sessions that have followed.

**Fix.** None yet. Following at the exit [turned the first case into the second](2660-an-exit-after-a-move-released-a-running-process.md).
The source would have to record at the commit whether the writer had other sessions, and state that in its redirect.

**Test.** `library_exit_after_move_keeps_claim.py` and `first_follower_releases_claim_of_running_process.py` in `tests/reproducers/clients`,
which are expected to fail.

**Cost.** None.
