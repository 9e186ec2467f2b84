# Old files were served before a newer node started

A model that had not written the code found it. Four nodes restored from a backup, one restored shelf beside a stale one, or two
shelves of another installation served wrong data, and went on doing so after the node with the evidence had joined.

**Cause.** A starting controller waited 300 ms for its partner's shelf versions, so a timeout decided the answer.

**Fix.** It waits without a limit unless two shelves have had a heartbeat since they started, which only a controller that passed
this check sends. `takeover --from-disk-log` ends the wait. `--accept-data-loss` was tried as the way out first, but it would also
have accepted a real gap that nobody had been told about. [2100](2100-a-newer-node-was-overwritten.md) stops the pool at later evidence.

**Test.** `tests/reproducers/takeover/restored_nodes_start_before_current_controller.py`,
`tests/reproducers/takeover/restored_shelf_forms_majority_with_stale_shelf.py`,
`tests/reproducers/cli/foreign_shelves_are_served_without_cluster_uuid.py` and `PowerLossTest.OneControllerWaitsForTheOther`.
Tests that recovered with one
controller now issue the command, and keep their checks of the data.

**Cost.** After a site's power loss, a pair whose second controller or pair link does not return needs a command.
