# A log disk shorter than the ring

**Found** independently by two models that had not written the code. A shelf was replaced while its cluster file had a smaller `journal_size` than the pool used. `status` reported full redundancy, and the next failure stopped all writes.

**Cause.** A shelf sized a new log disk by its own cluster file, and nothing compared it with the ring in use. With local logs, nothing writes that disk before a takeover.

**Fix.** Each reservation states the ring's size. The shelf grows a shorter log disk before it answers, and reports one that cannot grow as failed.

**Cost.** One field in the reservation, which a shelf of 0.2.0 ignores.

**Test.** `test_log_disk_from_a_smaller_setting_grows_to_the_ring`.
