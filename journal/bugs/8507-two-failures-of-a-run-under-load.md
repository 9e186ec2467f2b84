# Failures of the first complete runs

A complete run of the system tests at a897b884 had two failures of 1,629. The load average was 100 to 215 on 32 cores.

## `test_record_of_a_newer_release_keeps_the_pool_offline[type]`

The pool stayed offline, as it must, but for another reason, and no controller reserved the shelves.

**Cause.** The test stored its unknown record directly behind its write. If the gateway has journaled a record since, that overwrites an acknowledged one, and the controllers rightly report a damaged journal.
One command between the write and the kill gave that reason and no reservation in both of two runs. The failed run's journal was not kept, so this is an inference from those symptoms.

**Fix.** `JournalFile.append_record` follows the chain to its end. The test's assertions are unchanged.

## `test_pgbench_over_nvme[0]`

After the owner was frozen, the emulated guest did not reach 100 commits within 60 s. The takeover had taken under a second, and the guest had begun its error recovery of the frozen paths.
The logs do not show whether its I/O was stalled or the guest only slow. That run took several times as long as usual for every guest. Four simultaneous runs of the same build at a load average of about 50 passed. The cause is not established, and the test is unchanged.

## `ExportSocketsTest`, under UBSan

Three tests failed in every run, because a reference was bound to the packed member of an `epoll_event`. The value is now copied.

## `manager/restore_runs_twice_after_timeout`

Its set-up failed in the complete run of 9f780773, and in three further runs.

**Cause.** It stalled two shelves before its request. With the disk log, the shelves now confirm reads, so the manager's first query waited, and the restore was never sent.

**Fix.** The etcd proxy holds the manager after its queries, and the stall begins there, as in the script for `volume release`. The timeout and the assertions are unchanged. It passed 30 of 30 runs, and a model that had not written the change found it as strict. It was not run on the release that had the bug.
