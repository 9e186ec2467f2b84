# An exit after a move released the claim of a running process

A model that had not written the code found it. One of a machine's two library processes exited before either had followed a move. Another
host then attached without force, which fenced the remaining process. The [fix for a kept claim](2641-an-exit-after-a-move-kept-the-claim.md)
had caused it.

**Cause.** The exiting process joined the moved claim. A move carries no client IDs, so the destination took it for the writer's last one.

**Fix.** Only a gateway, which is its writer's only process, and `bench` follow a move in order to exit.

**Test.** `tests/reproducers/clients/exit_after_move_releases_claim_of_running_process.py`.

**Cost.** A library process [keeps a claim](2661-open-a-move-does-not-carry-a-writers-processes.md) that has just moved.
