# A replaced device returned at the shelf's next start

**Found** by a model that had not written the code. After a restart, shelves used outdated devices and listed the current ones as `replaced`. With three such shelves, hosts waited.

**Cause.** The installation number alone chose the device. It restarted within an epoch when the mailbox disk was lost, and an old device that the pool had rebuilt kept its lower number.

**Fix.** A spare is numbered above all visible devices of its slot. The disk ID that a reservation names then decides, which also corrects stored numbers. The record lags an installation, so it does not displace a disk that this process has installed or that an owner has synced. A failed disk is no longer exchanged for an outdated one.

**Cost.** If a shelf restarts between the installation of a spare and the next checkpoint, the previous device is used again until the next spare. Before the first reservation, `disk devices` still goes by the numbers.

**Tests.** `test_shelf_uses_the_recorded_device_despite_a_higher_number`, and `disks/replaced_device_returns_after_shelf_restart.py`.
