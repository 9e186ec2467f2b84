# A power-loss test accepted any wait

A model that had not written it found that `test_one_log_disk_is_lost_with_the_power` had become weaker than it needed to be.

In b565d36 both pools returned without a command. A pool now [waits for a lost log disk](../../docs/takeover.md#waiting-for-an-absent-node),
so the test ran `takeover --from-disk-log` as soon as either pool waited for any node. That would also have ended a wrong wait: for the
running partner, for an intact log disk, or of the pool that had lost nothing.

The other pool must now return without a command, and the command is given only if the pool waits for exactly the lost log disk.
The wait itself stays optional, because the record may exclude that disk.
