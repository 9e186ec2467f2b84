# An orderly exit after a move kept the claim

A model that had not written the code found it. An idle gateway exited within 5 s of its volume's move, and the next host was refused.

**Cause.** The claim had moved, and the gateway closed only its session in the source.

**Fix.** A gateway follows the moves of its attached volumes before it closes its sessions. A library process
[does not](2660-an-exit-after-a-move-released-a-running-process.md).

**Test.** `tests/reproducers/clients/orderly_exit_after_move_keeps_claim.py`.

**Cost.** One query per attached volume at an exit, within the same timeout.
