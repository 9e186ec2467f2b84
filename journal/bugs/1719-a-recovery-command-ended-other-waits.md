# A recovery command ended other waits

A model that had not written the code found it. A `takeover --from-disk-log` that had failed without a shelf majority, or an
`--accept-data-loss` for the other controller's pools, let a restored journal be served without the wait for the partner.

**Cause.** The first took effect before any check and stayed in effect. The second was sent to the destination's own pools as
`--from-disk-log`.

**Fix.** The command takes effect only once it starts an attempt, and `--accept-data-loss` covers only the named controller's
pools, as before.

**Test.** `tests/reproducers/takeover/failed_recovery_command_ends_later_waits.py` and
`tests/reproducers/manager/accepted_loss_rolls_back_other_pool_silently.py`

**Cost.** None.
