# The quick start lost data at a power cut

A model that had not written the code found it. `dev up` wrote `journal.sync = false`, so a power loss of the machine lost
acknowledged writes.

**Cause.** Its journal files were taken for non-volatile memory.

**Fix.** It keeps the default. The test harness and the benchmarks that relied on the old value set it themselves.

**Test.** `test_dev_up_survives_the_loss_of_both_journals`.

**Cost.** Each write of a new local cluster waits for two log disks. Existing cluster files keep their value.
